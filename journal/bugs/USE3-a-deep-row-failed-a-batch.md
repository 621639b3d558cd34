# USE3: a row nested 2,000 deep failed a whole Python batch

**Found by** a tester of applications.

**How it showed.** `ask_all` raised `RecursionError`, and sent no row.

**Cause.** A batch takes only `ValueError` and `TypeError` for a row's own fault.

**Fix.** The one function that writes JSON raises `ValueError` for it, so every call does.

**Test.** `test_a_row_that_is_nested_too_deep_fails_no_other`.

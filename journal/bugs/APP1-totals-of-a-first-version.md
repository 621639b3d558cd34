# APP1: totals for `NAME@1` were zero

**Found by** a tester of applications.

**How it showed.** 1,000 had been paid.

**Cause.** Filters compared the name as it was typed, and a first version is kept as `NAME`.

**Fix.** Filters of questions and of contracts use the canonical name.

**Test.** `TestAFirstVersionIsFoundByItsNumberToo`.

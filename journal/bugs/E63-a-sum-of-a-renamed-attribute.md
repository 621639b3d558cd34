# E63: a sum over an attribute that was renamed was 0

**Found by** a test that was written for the last fix of [E50](E50-a-filter-that-cannot-match.md).

**How it showed.** `sum(/days/day/@mm)` gave 0 for `<day rain="4"/>`, on which a drought cover would pay.

**Cause.** What is added up must be there if the rows have other members, but only elements counted as members.

**Fix.** If an attribute is added up, the rows' other attributes count too.

**Test.** A row of `TestMatchingNothingMustBeShown`, in `internal/web/selector`.

**Cost.** A feed that leaves the attribute out of every row on purpose is unavailable, as it already was for an element.

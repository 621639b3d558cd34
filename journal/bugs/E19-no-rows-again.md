# E19: data of another form was still taken for no rows

**Found by** someone whom the record does not name.

**How it showed.** A drought cover paid on no wet days, where there were four. The data had an error beside an empty list, or gave its numbers as texts or with a unit, or had renamed its XML items.

**Cause.** The checks of E6 asked only whether names were there.

**Fix.** When nothing matches, a member that is to be more or less than a number must be a number in some row. JSON must report no error at its top. The parent of XML items must not have others in their place: children that have what is compared, or two of one name.

**Tests.** Rows of `TestDataOfAnotherFormIsTakenForNoRows` and `TestMatchingNothingMustBeShown`.

**Cost, and what is left.** Data in which the compared member is `null` in every row is unavailable. An error under another name is still missed, and so is data of which only some rows have renamed a member. [E50](E50-a-filter-that-cannot-match.md) mended numbers with a unit.

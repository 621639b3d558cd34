# E6: an error, or data of another form, was taken for no rows

**Found by** an independent review of evidence.

**How it showed.** `{"error": "daily quota exceeded"}`, a renamed list or column, and a line of words all matched nothing. A drought cover then paid on no wet days, where there were four.

**Cause.** A selector did not tell a list that is missing from one that is empty.

**Fix.** When a selector matches nothing, `selector/form.go` checks that the document has what the selector names: the members on the way, a list where one is expected, what a filter compares, a CSV header's columns, and the parent of an XPath's items.

**Tests.** `TestDataOfAnotherFormIsTakenForNoRows` and `TestMatchingNothingMustBeShown`.

**Cost, and what is left.** A feed that leaves out an empty list, or a member on which the filter depends, is unavailable. Only the first steps of an XPath are checked; see also [E19](E19-no-rows-again.md). A feed that keeps its form, and sends an empty list by mistake, is believed.

# PAGE6: page 1 of 3 is taken for all the data

A tester of the reader's fixes found it. Five common envelopes stated three pages, and were read as whole.

**Cause.** Only six pairs of names were known, and nothing in a list at the top was looked at.

**Fix.** A count of pages over 1 is a sign, on the last page too. A name that a book may have, such as `pages`, needs a page's number or size beside it. Objects beside a list at the top are looked into.

**Test.** `TestASignOfANextPageCountsAnywhereOutsideTheRows`.

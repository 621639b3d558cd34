# PRESS16: "nearly 2 mln" was read as nearly 2

A tester of the way from a page to a vote found it. A market on 100,000 closed on No.

**Cause.** A field with no unit ignored any word that was not on a list of doubtful ones.

**Fix.** It ignores only a few units that are known to be harmless. For any other word the model is asked again.

**Test.** `TestAnUnknownWordAfterANumberIsNeverDropped`.

**Cost, and what is left.** "620 homes" costs a second call, and the page is not read if the model insists on it.

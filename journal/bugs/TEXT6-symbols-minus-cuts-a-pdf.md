# TEXT6: Symbol's own minus before a figure cuts a PDF

A tester of the reader's fixes found it. "Low: −12" went to the rest.

**Cause.** The fix of PAGE4 doubted every character for private use, even one that was surely Symbol's.

**Fix.** Only an unknown one is doubted, before a sign of money too.

**Test.** `TestAMinusOfSymbolLeavesNoDoubt`.

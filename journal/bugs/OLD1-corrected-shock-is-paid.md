# OLD1: a later incident hides a correction, and the appeal pays

Found by a tester of the stated limits. A corrected report was paid, since a later incident had displaced its correction.

**Cause.** Later incidents were put aside only after pages were superseded, or rows chosen.

**Fix.** They are put aside first. Data follows the rule of [OLD2](OLD2-withdrawn-row-is-paid.md).

**Test.** `TestAFilterNeverBarsACorrection`.

# TEXT1: in a PDF, the longer right column falls under the left one's heading

A tester of the reader's fixes found it. Kessa's 53 hours stood under Tarn, and were paid.

**Cause.** The fix of READ32 joined two boxes into rows, but a lone cell was padded only just after a row of several.

**Fix.** Every row of joined columns is padded, and so is a lone cell after a short one that was.

**Test.** `TestTheLongerOfTwoColumnsStaysUnderItsHeading`.

**Cost, and what is left.** Lines have more spaces.

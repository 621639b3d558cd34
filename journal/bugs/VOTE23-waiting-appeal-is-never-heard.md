# VOTE23: an acknowledged appeal is never heard if the one ahead of it lapses

Found by a tester of votes and appeals. An appeal lapsed, and the one behind it was never heard.

**Cause.** The lapse ended the question.

**Fix.** The next appeal decides for both, by a sure count.

**Test.** `TestAFaultCostsTimeAndItsReasonIsTrue`.

**Cost, and what is left.** Up to one more patience.

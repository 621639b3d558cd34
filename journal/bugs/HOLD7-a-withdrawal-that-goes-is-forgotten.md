# HOLD7: a hold paid over a withdrawal, once its page had gone

**Found by** a developer, in looking for more of [LAST2](LAST2-a-second-link-hides-a-correction.md).

**How it showed.** Reports were withdrawn in place during a hold, and then gave 404. The claim was paid.

**Cause.** [HOLD2](HOLD2-a-hold-forgot-a-correction-that-went.md)'s fix missed only sites that had given a figure, and only in a later try.

**Fix.** A site that withdraws has spoken too. The same rule guards a kept count that ended in no report.

**Test.** `TestALinkThatStaysDownHidesNoNewsFromAHoldsLastTry`.

**Cost.** If one of the sites in a kept conflict falls silent, the conflict stands though the link loads. The claim can be made again.

# DUES6: a ruling dated outside the signed or confirmed time denied the claim

**Found by** a tester of sums and outcomes.

**How it showed.** The adjuster mistyped the year. The ruling was `denied` as outside the cover, and the corrected one was refused.

**Cause.** The date was compared with the claim's time only if the answer paid.

**Fix.** A date that does not meet the signed or confirmed one is refused before any award is worked out. It must meet that date, and not merely lie within the hours clause of it: a slip of two days can cross the start of cover.

**Test.** `TestNoRulingDatesALossOutsideItsSettledTime`.

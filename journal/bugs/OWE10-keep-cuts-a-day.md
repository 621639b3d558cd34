# OWE10: a move with keep left a day on which no loss was paid

Found by a tester of payments.

**How it showed.** A loss was known only by the day of the move. Each edition covered a part of that day, so both paid nothing. `TestHindsight` found the same where cover was renewed on that day.

**Cause.** The old edition lasted to the day's end only for a claimant, and never past the end that the cover had at the move.

**Fix.** It lasts into a renewal ([DUE6](DUE6-an-offer-and-a-renewal-cut-a-day.md)), and a watch asks it too.

**Test.** `TestAKeepAndARenewalCutNoDay`.

**With no claimant.** Simply letting the old edition last was tried first. It paid that loss, but also paid the old terms for one that surely began after the move.
So it lasts, and settling pays nothing under it for a loss that surely began later. A loss that may lie on either side gets the lesser of any params that the move amended, under the old template.
`TestAKeepCutsNoDayOfAPolicyWithNoClaimant` has both losses.

# LIAR8: a dead link voids a true claim, if the story is updated during the appeal

**Found by** a tester of lying validators. It takes no liar.

**How it showed.** Two sites raised 55 hours to 60, which half of the seats saw 3 s late. The payer appealed just then, with an address that never was. Every vote paid, and the claim ended undetermined.

**Cause.** A failed count was blamed on the link, though no seat had read it. It was held with no answer to fall back on, and a try counts only votes that have the link.

**Fix.** A link divides a count only if more seats have read it than could be lying. Otherwise the appeal is read again, as any divided one is.

**Test.** `TestALinkThatNobodyHasReadIsNotWhatDividesAnAppeal`.

**Cost.** If a true link loads for under a third, and liars then keep any count from passing, the question ends undetermined after its rounds, with no hold.

## Its control failed too

With no link, the script ended in `disagreement` in 2 runs of 9. The appeal had begun all three of its readings within the 3 s.
A stage's last reading now waits until the stage is 15 s old, if the two before it were alike: `TestSeatsThatSeeAnUpdateLateVoidNoClaim`. Seats that really differ on a figure take about 10 s longer to end.

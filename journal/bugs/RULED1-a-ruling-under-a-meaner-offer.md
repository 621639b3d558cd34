# RULED1: a ruling pays only a meaner edition's award for an earlier loss

**Found by** an independent test of [adjusters](../adjusters.md).

**How it shows.** A strike begins on day 25, and the policy would pay 1,000 for it. On day 30 the payer offers an edition that pays 1, which needs no consent.
On day 70 the holder claims, and the sites are down. The adjuster rules that the strike began on day 25. The ruling is paid 1, though 999 more are owed.

**Cause.** A ruling is judged under its claim's edition alone. When validators find an earlier loss, the network asks that claim under the old edition too. It cannot do so with a ruling, since only the adjuster can sign one.

**What is fixed.** That ruling was called `awarded`, so it left the queues, and nothing told the holder of the rest.
A ruling whose loss may lie under an edition that an offer ended now has the note `beginning_in_doubt`, and its outcome is `unresolved`. So has one that denies such a loss.
No sum has changed. A claim whose ruling is unresolved stays on the list to retry. If the sources come back, the holder's retry is asked under the old edition too, and brings the rest.
The editions are not compared, so the note is also given where the old one would pay no more, or has already paid.

**What is open.** The ruling itself still brings only the lesser sum. It would have to be valued under each edition that could judge its loss, and its record checked against each.
To refuse it, as is done [after a `keep`](RULED2-five-ways-around-a-ruling.md), would leave the holder with nothing where the new edition pays nearly as much.

If the sources have gone for good, claim again with `"@edition": 1`, and sign that claim's date before it is ruled on. With no signed date its loss may lie after the move, and the old edition pays nothing. So the payer can still withhold the difference.

**Tests.** `TestARulingUnderAMeanerOfferIsNotCalledAllThatIsOwed` and `TestOnlyARulingThatAnEarlierEditionMayOweMoreForIsLeftUnresolved` cover the fix.
`TestARulingUnderAMeanerOfferBringsWhatTheEarlierEditionOwes` is expected to fail.

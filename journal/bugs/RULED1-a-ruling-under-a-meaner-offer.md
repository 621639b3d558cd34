# RULED1: a ruling pays a meaner edition's award for an earlier loss, and is called `awarded`

**Found by** an independent test of [adjusters](../adjusters.md).

**How it shows.** A strike begins on day 25, and the policy would pay 1,000 for it. On day 30 the payer offers an edition that pays 1, which needs no consent.
On day 70 the holder claims, and the sites are down. The adjuster rules that the strike began on day 25. The ruling is paid 1, has no note of doubt, and its outcome is `awarded`.
The claim leaves both queues, so nothing tells the holder that 999 are still owed.

**Cause.** A ruling is judged under its claim's edition alone. When validators find an earlier loss, the network asks that claim under the old edition too. It cannot do so with a ruling, since only the adjuster can sign one.

**It is open.** A ruling would have to be valued under each edition that could judge its loss, and its record checked against each.
To refuse it, as is done [after a `keep`](RULED2-five-ways-around-a-ruling.md), would leave the holder with nothing where the new edition pays nearly as much.

Meanwhile, claim again with `"@edition": 1`, and sign that claim's date before it is ruled on. With no signed date its loss may lie after the move, and the old edition pays nothing. So the payer can still withhold the difference.

**Test.** `TestARulingUnderAMeanerOfferIsNotCalledAllThatIsOwed` is expected to fail.

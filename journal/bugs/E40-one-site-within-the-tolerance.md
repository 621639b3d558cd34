# E40: one site of three decided a payout, by being off within the tolerance

**Found by** an independent tester of the core.

**How it showed.** Under `port_closure`, two sites said that a closure began ten hours after the cover ended, and one said an hour before. Seven of ten claims were paid,
and all ten if the third site was slow or down. With 46, 46 and 44.2 hours against a threshold of 45.1, as many were denied. Both appeals went the same way. No validator lied.

**Cause.** A seat took two sites within the tolerance as settled, and voted the lower number, and one site's time. A threshold can lie between any two values, and a seat does not see it.

**Fix.** Each number and each time is the median of what the sites say, field by field (`rule.middle`). A site that is beyond the tolerance counts for that too, so 44.2, 46 and 49 give 46.
A value is settled only if the sites that have not been heard could not move it at all. That also holds for bounds and for `combine`.

**Tests.** `TestOneSiteOfThreeDecidesNothingWithinTheTolerance`, `TestWeighing`, and the judge's story `pace`. The last two pinned the bug with "53 and 54, and one unread".

**Cost.** Where the first sites differ at all, a seat waits for another, and a thrifty one pays for that reading: a watch on the saved pages of `port_closure` takes 2.7 calls a seat, where it took 2. If that site stays down for the whole patience, the claim is undetermined, though it may be far from any threshold.
Real sites often differ a little on a time, so this will be common while one of three is down. Sites that give the same values cost nothing more.

**Left.** If all are heard and divide evenly, as two do, there is no middle, and the lower or the earlier is taken: `TestOneSiteOfTwoDecidesNothingWithinTheTolerance`, which is expected to fail.
A seat cannot mend that alone. Its vote serves policies with any threshold, so either value is one site's word for some policy, and "the sources conflict" would void every claim on two sites that differ by a minute.
A vote would have to carry both values, and the count would have to rule on each. Numbers can do that today, with `combine: {hours: interval}`. Times cannot, and that change to votes, counts and incidents was not built.

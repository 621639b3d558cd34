# X14: a seat that came back at the end of the patience made a disagreement

**Found by** [an outside check](../outside-checks.md).

**How it showed.** In [the outside check](../outside-checks.md) on seed 194695, an appeal among seven validators ended in "the validators disagreed", though the sites said one thing throughout.
Four honest seats had voted while the appellant's links were down ([E4](E4-links-down.md)), and two lied. The fifth had been switched off. It came back after the links had, and read the correction.

**Cause.** A count that a fault has drawn out [is read again](H37-a-pause-uses-up-the-readings.md), but only while patience was left. So the late vote turned a fault into a disagreement, just when all were there to agree. It takes no link: any correction during the wait will do.

**Fix.** Such a reading need only have begun within the patience (`hasTimeToRepeat`, in `steering/repeats.go`).

**Test.** `TestASeatThatReturnsAtTheEndOfThePatienceDoesNotMakeADisagreement`, in `internal/hall`, for a first answer and for an appeal.

**Cost.** A question can end one reading later.

## Found in attacking the fix

It held only for a count that had become hopeless. Liars who withhold their votes keep a count from that, so the claim still ended as a disagreement. The rule now asks only whether the reading was drawn out, and the test has such liars too.
With them, a seat that returned 3 s before the end of the patience, and needed 4 s to read, was not waited for. That claim ends as a fault.

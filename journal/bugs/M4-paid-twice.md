# M4: the very same claim was paid twice

**Found by** two independent reviews, one of contracts and money and one of the kernel.

Also found as H5.

**How it showed.** On `earthquake_cover`, shocks on days 1 and 7 were one event, paid 1,000 and 49,000. A shock on day 9 made a second event. The claim on day 7,
asked again, was paid another 49,000.

**Cause.** A beginning within the hours of two events was matched to the one whose anchor was nearer. That could change as events were added.

**Fix.** It is matched to the one that has had the most. An event only grows, so a beginning that was settled is always part of one that has had its award.

**Tests.** `TestAShockThatWasPaidIsPaidAgain` and `TestOneClosureIsPaidItsDifferenceTwice`, and two rules of `TestLedgerModel`.

**Cost.** None.

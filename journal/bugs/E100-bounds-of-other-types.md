# E100: a duration, or a number in a list or an object, cannot be a bound

**Found by** an independent tester, with `contract try` and a mock model.

**How it shows.** A page says "more than 48 hours". A reply that says so is refused, and the model is asked again for a plain value.
If it then gives 48, that is taken as exact, and a claim on "over 48" is denied. "Before 5 January" is refused likewise for a date or a time.

**Cause.** Only a number at the top of an answer can be open at one end, in a vote and when the award is tried.

**Status.** Fixed. Such a reply leaves its site unclear, and the model is not asked again.
The first fix knew a bound by its sign or its English words, so "48 to 72h", "several days" and "mindestens 48h" still went to repair. That list was a guess that could make an answer.
Now only what is known to be one value in another spelling is repaired, and anything else that does not fit stops. The cost is that an unforeseen spelling of one value stops too.
To count it would change the vote's format, so where bounds are likely, ask for a top-level `number` with a `unit`, as the examples do.

**Test.** `TestABoundThatNoVoteCanHoldLeavesTheSiteUnclear`, `TestARepairMayRespellAValueButNeverChooseOne`.

# OUTCOME2: a result of rules 4 that was rightly paid in part shows as unresolved

**Open. Made by** the fix of [OUTCOME1](OUTCOME1-an-old-short-payment-is-awarded.md), on purpose.

**How it shows.** Under rules 4, a loss that was known only by its day was awarded 100, and paid the 60 that its limit had left. Its `outcome` is `unresolved`, though no better date would bring more. So is that of an old result with the note `paid_difference`. No sum is wrong, and a new claim on that loss is `awarded`.

**Cause.** Its sealed bytes are those of a result that was paid short for its date.

**It is no limit,** since validators have the policy's history. They could seal a second statement which says that an old result was paid in full, and each SDK would have to check that. It has not been built.

**Test.** `TestAnOldResultThatOnlyMetItsLimitIsAwarded` is expected to fail.

# QUAKE1: a shock that awaits review delays the payment for a weaker one that has been reviewed

**Found by** the author of the [rule on reviewed figures](../a-question-about-a-period.md#earthquakes), and reproduced by a second reader.

**How it shows.** The feed has a reviewed 6.6, which is owed 5,000, and an automatic 6.7 an hour later. Under `earthquake_cover`, a claim is too early. If the agency never reviews or deletes the second shock, that lasts as long as the feed lists it.
A claim whose `from` and `before` leave that shock out is paid.

**Cause.** The example answers nothing while a stronger shock awaits review. Otherwise a reviewed 4.0 would get a claim on an unreviewed 7.0 denied.

**It is open, and no limit.** Nobody can tell whether a shock will ever be reviewed. But the 5,000 is owed either way, and a later claim would bring any difference.

**What would mend it.** The answer could be a bound, "at least 6.6", which pays what is sure and denies nothing. To have `silent` read the tiers would be simpler, but policies with different tiers would then share no hearing.

**Test.** `TestAShockThatAwaitsReviewDelaysNoOtherThatIsOwed` is expected to fail.

# M31: a watch looked behind a shock, and still missed the covered one

**Found by** an attack on the fix of [M13](M13-recipes.md).

**How it showed.** A covered shock was hidden by a stronger one after the cover. It was not paid if the watch had a `before` of its own, or `null` for its args.
If the terms had changed seven times between the two shocks, only three periods had been tried after 15 checks.

**Cause.** The watch's own args replaced those of the period, and `null` emptied them all. Each period's claim counted as a miss, so the rests grew fourfold between periods. A feed does not wait so long.

**Fix.** A look behind asks about the time that is within both the period and the watch's args. `null` is kept as `{}`. Every period has its claim before the watch rests.

**Tests.** `TestAWatchWithArgsOfItsOwnLooksBehind` and `TestAWatchLooksBehindEachPeriodBeforeItRests`, in `internal/hall`.

**Also.** A look behind made the watch forget what its last claim had been for. So a finding that wavered about a threshold seemed new each time, and a close call was claimed 360 times in a day, any of which luck could pay.
The watch now remembers: `TestLooksBehindDoNotRenewACloseCallsLuck`, in `internal/accounts`.

Only the nearest eight periods were tried, even if none of those could pay, and the rulings under them were not charged for. Now all are tried, and the owner pays for each ruling.
The tests are `TestAWatchLooksBehindManyPeriods`, in `internal/hall`, and `TestALookBehindIsPaidForByThePeriod`, in `internal/accounts`.

**Cost.** Between two rests there is a claim that may find nothing for each period that might pay, where there was one. Each waits for the last to end. By its price, a look behind the most periods that a policy can have takes 5 ms, or under a quarter of a second with the costliest award. A watch's row for a policy has one more field.

# ST-16: one liar wrote three times the peak's log to every disk

**Found by** an independent review of storage.

**How it showed.** On an idle network of four, one validator filled its own blocks with junk. Every log grew by 39 GB an hour, where the guide's sizing implies 13 GB at the peak. Disks that were sized by it would fill together.

**Cause.** The log was pruned by age alone.

**Fix.** It is also pruned by size: to 13 GB for each hour of `keep_log`, which is what the peak writes. When that bound is reached, the pruned files are freed at once.
Refusing junk would not do, since a validator can sign as much well-formed junk as it likes.

**Tests.** `TestAFloodIsPrunedBeforeItsTime` in `internal/order`, and `TestOneLiarDoesNotOutgrowTheDiskThatThePeakNeeds` in `internal/node`, on real processes.

The second was replaced. It measured the first 30 s of growth, and multiplied by 120, which supposes that nothing is pruned within the hour. It now gives a node a `keep_log` of one minute, floods it for 90 s,
and holds its median size in the last 30 s against the same 13 GB an hour, with 100 MB for what waits to be freed. In one run the largest size was 288 MB, against 217 MB for that minute.
With the bound taken out, the test failed at 476 MB.

**Cost.** Under a flood, or above the peak, a node keeps less log than `keep_log` says: by calculation, about five minutes if every block is full. A peer that is further behind needs a snapshot. The flood still costs bandwidth and writes.

**Left.** The log is pruned only at checkpoints, so it also holds what has come since the last: by calculation up to 2.4 GB, if those are a minute apart and every block is full.
A snapshot is of use only if it arrives within the log that peers keep, so a flood also shortens the time that a large one may take. That was not staged.

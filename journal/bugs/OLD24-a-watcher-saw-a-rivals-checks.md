# OLD24: a watcher saw which subjects a rival watches, and how often

**Found by** a tester of the known bugs. An application watched four ports weekly. Within 40 s, `checked_at` and its claims showed which of them another watched, and at what pace.

**Cause.** All the sharers of a subject were shown its latest check and its next, and were given each finding at once.

**Fix.** Each is shown the checks that its own schedule calls for. Each has its own copy of the finding, which only such a check brings up to date. A claim that fell short has the finding heard again on that schedule too.

**Test.** `TestAWatcherIsShownOnlyTheChecksOfItsOwnSchedule`, in `internal/hall`, runs one story with a rival and without, and compares what the watcher sees and is paid.

**What failed.** The first fix hid only the times, for fear of delaying payouts. The claims still told.

**Cost.** A slow watcher no longer gains from a quick one, and a new one waits for its first check. A finding is stored once more for each sharer.

## What is left

The bill, and the room for more checks, show that a subject is shared. No rule can hide that while sharing is promised: if they were the same with a rival as without, nobody would be taking turns at paying.
Separate checks would not hide it either, since a page that a validator has read that day costs nobody anything. One who watches quickly, and pays for that, can thus see which of its checks another paid for.

It is still open, since billing each watcher by its own schedule has not been tried. `TestAWatchersBillShowsNoRival` is expected to fail.

At a deadline, a late watcher is also shown a report that a rival found before its pages vanished. That is what keeps its watch from claiming the deadline's award, which is not owed: `TestALateWatchClaimsNoDeadlinesAwardOverARivalsReport`.
To treat it as if it were alone would pay that, and to hide only the report would leave the missing claim to tell. So it stays, and `TestALateWatcherIsNotShownARivalsReport` is expected to fail.

# OLD24: a watcher saw which subjects a rival watches, and how often

Partly fixed.

**Found by** a tester of the known bugs. An application watched four ports weekly. Within 40 s, `checked_at` showed which of them another watched, and at what pace.

**Cause.** All the sharers of a subject were shown its latest check, its next, and the trouble of each.

**Fix.** Each is shown the checks that its own schedule calls for, and the time of the finding.

**Test.** `TestAWatcherIsShownOnlyTheChecksOfItsOwnSchedule`, in `internal/hall`.

**What is left.** A finding, and the claims on it, still come at the rival's pace, and the bill shows that checks are shared. Holding findings back was not tried, since it would delay payouts and lose some. Only checks that are not shared would hide a watch, and that takes a new setting. The script now looks at the claims too.

**Cost.** Two more times are kept for each sharer.

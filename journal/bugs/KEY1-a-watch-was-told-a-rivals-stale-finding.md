# KEY1: a watch was told a rival's old finding in place of what its own check read

**Found by** a tester of the fix of [OLD24](OLD24-a-watcher-saw-a-rivals-checks.md). A rival had found 47 hours. The owner's first check read 49, above its threshold, and it was told 47 until its next check.

**Cause.** To the subject, 49 was within the tolerance of the finding, and so called for no sure check. To the owner it was news.

**Fix.** A sharer is told a finding that it missed only if its check read just that. Any difference is heard surely first.

**Test.** `TestAWatcherIsNotToldARivalsFindingInPlaceOfWhatItsCheckRead`.

**Cost.** At most one more sure check in each period of each sharer.

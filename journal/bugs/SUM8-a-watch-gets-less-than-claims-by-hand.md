# SUM8: a watch can get less than claims by hand

Found by the rule `watch` of `TestHindsight`, which 5 of 16,000 new lives broke.

**How it shows.**

- Under `pays: once`, a loss comes just before a move with `keep`. The old edition is never asked, and a lesser loss then uses up the award.
- A later part is known only by the day on which cover ends, and is claimed while the first part is in a long window. It ends in doubt, and its report has gone before the watch asks again.

**Causes.** A policy that pays once had no look back at all. And the watch took its own accepted claim for enough, though that might end in doubt.

**Fix.** Such a policy asks a kept edition too, if the incident may be that edition's. A claim in doubt spares the watch no other.

**Cost.** More claims, with the usual rests, while one is in doubt.

**A life that may be the test's fault.** After a `keep` and then a move to another place, a claim by hand is asked under the kept edition, and finds a loss there. A watch's checks read only the newest sources.

**Tests.** `TestAWatchThatPaysOnceAsksAKeptEdition` and `TestAWatchIsPaidALaterPartThatWasAskedInTheFirstsWindow`.

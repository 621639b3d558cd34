# LEFT9: after nine moves, a watch misses a loss that only the first sources report

**Open. Found by** a review of what earlier fixes had left.

**How it shows.** A watched policy is moved nine times with `keep`. Its first sites then report a loss from before the moves, and nothing is claimed. After eight moves it is paid.

**Cause.** A policy is watched under its last eight earlier editions only ([MEM3](MEM3-a-watch-reads-one-edition.md)).

**What was tried.** Nothing.

**Test.** `TestAWatchFollowsAnEditionThatNineMovesHavePassed` is expected to fail.

# LEFT9: after nine moves, a watch misses a loss that only the first sources report

**Found by** a review of what earlier fixes had left.

**How it showed.** A watched policy was moved nine times with `keep`. Its first sites then reported a loss from before the moves, and nothing was claimed. After eight moves it was paid.

**Cause.** A policy was watched under its last eight earlier editions only ([MEM3](MEM3-a-watch-reads-one-edition.md)).

**Fix.** The bound is gone. It protected nothing: a move is charged for each edition that it looks at, each old subject takes room among its owner's checks, and a policy's history has a greatest size. A payer that runs out of any of those has its move refused, and the claimant loses nothing.

**Test.** `TestAWatchFollowsAnEditionThatNineMovesHavePassed`.

# READ3: One old entry makes a rolled feed prove silence

A tester of the reader found it. A standing item from April made a feed of one day prove silence since October.

**Cause.** Any early date below the top counted as reach.

**Fix.** `unbrokenRun` takes only entries between which none can have been dropped, and a few that are no articles do not lengthen it.

**Test.** `TestOneOldEntryDoesNotMakeAFeedReachBack`.

**Cost, and what was tried.** A sparse feed that goes by rank shows less. Demanding strict order was ruled out, since many feeds are a little out of it. One old article at the foot of a feed in order is believed: a quiet site sends the same bytes.

# POST4: bursts on slow uplinks halted the log for good

An earlier fix of a bug by this name was lost, with its description. All that was known is that a slow link could halt or stall the log.
So we ran real outboxes and logs over slow links in virtual time, and this is what we found. It may not be the same bug.

**How it showed.** Four validators had uplinks of 1 Mbit/s, and each was sent 100 claims of a kilobyte a second. The log made no block for the remaining 90 s of the run, and reached round 17 of one height.

**Cause.** Each outbox's first batch is 64 kB. Every failed round offered that batch to two more proposers, and proposed up to 256 kB, which from the fourth round is flooded to every peer.
A round thus put more on the links than they could carry before it timed out, and the timeouts grew by only half a second a round.

**Fix.** A round that fails now shrinks both the block and the offers, and far more steeply from the fourth round: a block may have 4 MB, 2 MB, 1 MB, 256 kB, 64 kB and then 16 kB. A block still takes at least one entry.
From the fourth round, an entry that is larger than a node's share is not offered at all until the next height.

**Test.** `TestBurstsOnSlowUplinksDoNotHaltTheLog`. Without the fix the longest gap between blocks was 90 s in each of three runs, which is the whole run. With it, the gap was 22 to 31 s in twenty runs.

**Cost.** After three dead proposers in a row, the next block is smaller than it would have been, and a long entry may wait one block more.

**What is left.** Such a network moves again, but badly: see [POST5](POST5-a-slow-uplink-is-not-heard.md).

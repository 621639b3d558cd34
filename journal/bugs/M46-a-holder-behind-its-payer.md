# M46: a payer keeps its holder waiting behind a question of its own

**Found by** someone whom the record does not name.

**How it showed.** Under `order: submission` the payer asked a question that hung, and filled its own line with junk. Under `pays: once` it did the same with a watch's claim, and its watches' line.
The holder's claim had its answer at once, and was still open an hour later, on a template with five minutes of patience.

**Cause.** Such a question has its position when it is asked, and waiting for its turn uses none of its patience. It goes to the front of its line if another application's is behind it ([M43](M43-a-claimant-blocks-a-market.md)),
but a holder with no sponsor counts as the owner.

**Test.** `TestAPayersOwnLineHoldsUpAHolderThatHasNoSponsor`, in `internal/hall`. It is expected to fail.
So is `TestAPayersAppealsHoldUpAHolderThatHasNoSponsor`: since [M50](M50-appeals-in-flight.md), a payer that has more appeals of its own questions undecided than its allowance can do the same with one of those, under any order.

**What was tried.** The owner's question was made to use its patience while it waited, if the holder's was behind it. The claim then took 9 minutes behind the watch, but 47 behind the owner's question, which still needed its turn in order to end.
So the wait had no bound, and the promise that only faults use up patience was broken. It was undone.

**Why it is open.** A payer can put a holder of its own behind each junk question. To send those to the front would fill that too, and hold up the claimants who now get past. And any order among them has the limit that
[M10](M10-a-payer-shuts-out-its-claimants.md) shows, since the junk looks just like real policies. A holder that asks through a sponsor counts as another application.

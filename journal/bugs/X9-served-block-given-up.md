# X9: a recovery gave up a block that a node with a current disk had served

**How it showed.** In the outside check's plan `images`, all four validators were killed and two went back to old images. The third had kept its disk, and had just sent two events of block 344,
that appeals were lost. `tallyhall recover` went on from block 343 and warned of no loss. One event's id then meant another event, and the second was gone (rows `A20` and `A22`). No result or receipt changed.

**Cause.** A block was read before it was synced, so even a killed process could lose it. That was safe while the locks on it had it decided again. A recovery voids those locks.

**Fix.** A block is synced before it is read (`order/disk.go`).

**Tests.** `TestARecoveryKeepsAllThatWasReadAtADiskThatIsLeft`, in `internal/order`. It failed four times of four without the fix.

**Cost.** One more sync of the disk for each block, also while a node catches up. It was not timed.

## Left

If every node that had the last block loses its disk, a recovery gives that block up, and cannot show whether there was one. Events and statuses that those nodes had served from it are then undone, and their ids may come to mean other events.
That takes a third of the disks at once, and it was not seen in a run. `TestARecoveryKeepsTheLastBlockOrShowsItsLoss` stages it, and is expected to fail.

**If all who voted for that block lose their disks, no recovery can keep it, or tell that it is lost.** Of four validators, one stops after block 10. In one run the others stop there too, and in another they decide block 11 and serve it. Then all three lose their disks.
All that is left is the same in both runs, byte for byte. Serving a block later does not help: a log that goes on with one validator away must serve what that one lacks.

So only the applications know. `recover` now says at its first stop, and when it has finished, that the next block may have been served, and the guide says how to find that in an event's id and what applications should then do.
That is a warning and no fix, so the bug stays open.

That argument needs over two thirds of the disks to be lost, or to be liars'. With fewer, some disk that is left holds the block and its polka, though perhaps not its commit. That case could be saved, and was not built.
The operators would sign the commit before they recover. That takes a further step of the ceremony, and every signer must be barred from that height for good: if they gave the recovery up and the log went on, the commit would be a fork.

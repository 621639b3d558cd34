# X9: a recovery gave up a block that a node with a current disk had served

**How it showed.** In the outside check's plan `images`, all four validators were killed and two went back to old images. The third had kept its disk, and had just sent two events of block 344,
that appeals were lost. `tallyhall recover` went on from block 343 and warned of no loss. One event's id then meant another event, and the second was gone (rows `A20` and `A22`). No result or receipt changed.

**Cause.** A block was read before it was synced, so even a killed process could lose it. That was safe while the locks on it had it decided again. A recovery voids those locks.

**Fix.** A block is synced before it is read (`order/disk.go`).

**Tests.** `TestARecoveryKeepsAllThatWasReadAtADiskThatIsLeft`, in `internal/order`. It failed four times of four without the fix.

**Cost.** One more sync of the disk for each block, also while a node catches up. It was not timed.

**Left.** If every node that had the last block loses its disk, a recovery still gives that block up with no warning, since a vote at its height does not show that it was decided.
Events and statuses that those nodes had served from it are then undone. That takes a third of the disks at once, and it was not seen in a run.
`TestARecoveryKeepsTheLastBlockOrShowsItsLoss` stages it, and is expected to fail. The disk that is left is the same whether or not the others went on.

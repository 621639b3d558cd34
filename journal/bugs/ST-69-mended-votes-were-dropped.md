# ST-69: votes that came after their pack was copied were dropped with it

**Fixed.** **Found by** an independent review of the archive, before any release had one.

**How it showed.** A node does without the votes and events that over two thirds lack, and packs that history. If the one peer that has them comes back, it gets them after all. After `keep` it dropped them, though its pack had none.

**Cause.** A drop checked that the archive had the pack, and not that the pack had all that the disk did.

**Fix.** It checks both, and otherwise packs those heights again (`store/moving.go`). So does a node that takes up a pack which it made before it lost its disk.

**Test.** `TestWhatIsMendedAfterItsPackWasCopiedIsNotDropped`, in `internal/store`, fails without the fix.

**Left.** Once such heights are dropped, the node stops asking for what they lack, and a reader no longer gets `missed_after` there. That is as with events that have expired.

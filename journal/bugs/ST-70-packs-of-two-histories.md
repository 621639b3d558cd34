# ST-70: packs of two histories could be joined

**Fixed.** **Found by** an independent review of the archive, before any release had one. It was shown in the store, and not on real nodes.

**How it showed.** A wiped node took a pack that a recovery had given up, and then the new history's packs above it. That takes a node that has yet to hear of the recovery.
When it does hear, it checks only its last pack. The sum of ids catches the rest, unless neither history has a result at those heights. It would then have served seals and events that were given up.

**Cause.** Packs were joined by height, and a recovery uses heights again.

**Fix.** A pack's first height must link to the root of the pack before (`store/adopting.go`). That costs one more page read for each pack.

**Test.** `TestPacksOfTwoHistoriesAreNotJoined`, in `internal/store`, fails without the fix.

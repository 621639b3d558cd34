# ST-63: a backup from before a move did not start, or listened where nobody called

**Found by** an independent tester of the operator's tools.

**How it showed.** A validator moved by `--move`, and later restored an older backup. If the old address was gone, the node exited at every start, so it never learned the new one.
If that could still be bound, the node listened there and voted. No peer could call it, so it got none of the statements that it was to keep, and it logged nothing.

**Cause.** The address was read once, at the start, from the epochs on file.

**Fix.** Unless `listen` is set, a node moves its listener when an epoch gives it a new address (`node/address.go`). If it cannot bind that, it warns, and keeps trying.

A restored node, whose mark is lost, that cannot bind the address on file now reads the log without one. It offers no nonce and sends nothing until it listens at its own.
Otherwise a copy that was restored on another machine, as a drill, would stop the original. If it has caught up and still cannot listen, it exits with the error that it gave before.

**Tests.** `TestABackupFromBeforeAMoveListensAtTheNewAddress` and `TestARestoredCopyThatCannotListenDisplacesNobody`, in `internal/node`.
At first such a node counted as caught up, and took duties, before it could vote. The first test showed that.

**Cost.** A restored node that lacks a `listen` which it needs, as behind NAT, warns at once but exits only after it has caught up.
A node that goes through `recover` before it has seen the move has a mark again, and needs `listen`.

## A moved node that lost `epochs.json` did not start

**Found by** an independent tester of the fix, on real nodes. After a move whose old address was gone, one bit of `epochs.json` was flipped, or the file deleted. The node exited at every start, so it never wrote the file again.

**Cause.** With no epochs on file it took its founding address. Its mark was intact, so it could not go without one.

**Fix.** A node that cannot bind the address on file reads the epochs in its own log's data, and tries the address of the latest. It then starts just as it would have with the file.
It still does not go without an address if it has a mark. That could let it help to restart a halted log beside its twin.

**Test.** `TestAMovedNodeThatLosesItsEpochsFindsItsAddressInItsData`.

**Cost.** A moved node that has lost both the file and its data, but not its mark, still needs `listen`. Its error now says so.

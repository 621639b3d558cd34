# RUN4: a payer's own waits shut out its appeals

**Found by** a tester who checked a record of clients' requests.

**Cause.** Waits and writes shared one room, and the SDKs spread each wait to every node.

**Fix.** Waits and streams have two thirds of it.

**Test.** `TestAnAddressesWaitsLeaveRoomForItsAppeal`.

**Cost.** One address may hold about 4,400 waits at a node, for 6,500.

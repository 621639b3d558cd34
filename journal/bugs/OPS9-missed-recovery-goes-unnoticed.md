# OPS9: a validator that missed a recovery and then an upgrade was never told

**Found by** a tester of operators' tools. `upgrade` succeeded, and the node then blamed every donor of a snapshot without end.

**Cause.** A latecomer compared only heights, and dropped the log that would have shown its blocks to be given up.

**Fix.** It holds its log and its store to the recoveries in `upgrade.json` ([OPS8](OPS8-latecomer-cannot-help-to-start-the-log.md)). If they part, it changes nothing, and says to keep the data.

**Test.** `TestAClosedLogIsHeldToAHistory`.

# OPS8: a validator that upgraded late could not help to start the log

**Found by** a tester of operators' tools. With two who had converted and one latecomer running, no block came.

**Cause.** The log goes on by a recovery, of which a latecomer learned only from a later block. That block needed its vote.

**Fix.** The operators also sign the list of recoveries with the seal's key, under a domain of its own. It is in `upgrade.json`, and a latecomer notes it in its mark.
Under the upgrade's root, the plan's date would have bound all who consent to one folder.

**Test.** `TestALatecomerHelpsToStartTheUpgradedLog`.

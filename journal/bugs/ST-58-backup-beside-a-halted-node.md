# ST-58: `backup` failed beside a halted node

**Found by** an independent tester of the operator's tools, as a lead. A test proved it.

**How it showed.** The command said that the node did not answer, just when its operator is told to keep a copy of the data.

**Cause.** A halted node holds its directory's lock, and took no commands.

**Fix.** It gives a backup from its closed databases, and refuses other commands with the reason for its halt.

**Test.** `TestAHaltedNodeCanBeBackedUp`.

**Cost.** None.

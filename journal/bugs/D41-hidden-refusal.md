# D41: liars could hide that a stream was refused

**Found by** someone whom the record does not name.

**How it showed.** With 33 liars of 100 serving empty streams, a client whose key was refused by all the other 67 asked every node, and went on waiting. To a payer that looks like a want of results.

**Cause.** Any node that served the stream wiped out all refusals so far. Since D9 a refusal takes over a third of the nodes, and so many honest ones seldom come in a row.

**Fix.** In all three SDKs, a node that serves takes back only its own refusal.

**Tests.** `TestAThirdOfTheNodesCannotHideThatAStreamIsRefused`, and its twins in TypeScript and Python.

**Cost.** If a full third refuse falsely, one more node's passing refusal ends a stream with that error. No result is lost, since it can be resumed.

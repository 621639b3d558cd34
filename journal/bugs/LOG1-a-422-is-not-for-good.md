# LOG1: a claim gets 422, and is paid all the same

Found by a tester of the log.

- **Steps:** A policy moves to a template that has one more arg. A signed claim uses that arg.
  1. One node is cut off just before the move. The claim gets 202 at another, and is sent again to the first.
  2. With no fault, the claim is sent before the move, and the same signature again after it.
- **Expected:** 1: 202 or 503. 2: a refused signature stays refused.
- **Got:** 1: 422 for an acknowledged claim. 2: 422, and then 202. Both are final, and pay 500.

**Cause.** Bad args were taken to be bad for good, which a move makes untrue.

**Fix.** The refusal is put on the log before it is told, unless the args name an edition. So is that of a new policy whose end, a time from now, is too early. Cost: both use the ration for waste, and get 503 beyond it.

**Test.** `TestARefusalThatAMoveOrTimeCouldLiftIsRemembered`.

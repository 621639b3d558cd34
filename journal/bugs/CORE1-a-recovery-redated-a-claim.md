# CORE1: a recovery gave an acknowledged claim a later date, and it was then denied

**Found by** a tester of the core.

**How it showed.** Two of four disks were lost just after a 202. After `recover`, the claim had the date of the recovery, which was after its cover.

**Cause.** A question takes its date from the block after its own. The reply waited until the node had that block, and not until over two thirds did.

**Fix.** If the dating block is the node's newest, the reply waits to hear from the log once more, as a read does. A batch waits once for all its rows. To date such a question by its own block after a recovery would cost nothing, but its date would not be the one that was acknowledged.

**Cost.** Most replies to a new question come one or two blocks later. The question itself is not delayed.

**Test.** `TestAQuestionIsAcknowledgedOnlyOnceItsDateLasts`.

# LEDG2: a paused node signed a bearer's refused claim afresh, and it was paid

**Found by** a tester of the core, who recorded clients' requests.

**How it showed.** A claim with a bearer token lay unread at a paused node, on a socket that stayed open. Another node refused it with 402. The client raised its cap and claimed under a new key. The first node woke and had the first claim taken, so ten of ten policies paid twice.

**Cause.** A node signed a bearer's request again past any note of a refusal, even one made after the request had come. It did so too if the signature had expired, when such a note may be gone. And a bearer's 404 was never noted.

**Fix.** A node signs as of the block that it had reached when the request came. It signs again only past the note of that very signature, or one that it had by then. Otherwise it answers 503. A bearer's 404 is noted like any other.

**Test.** `TestAPausedNodeDoesNotSignABearersRefusedWriteAfresh`. `TestANodeThatIsFarBehindTakesABearersWrite` demanded the very step that pays twice after a pause of five minutes. It now wants a 503, and then a 202.

**Cost.** A node that is behind may answer a bearer's write with one 503. A bearer's 404 waits for the log, and counts as waste.

**Limits.** A bearer's request says nothing of when it was sent. A copy that a node reads only after it has caught up has the same bytes as one that is sent again on purpose, which must be taken.

**Later.** Copies that were under way at two running nodes were [STRAY1](STRAY1-a-second-signature-is-a-live-claim.md). A bearer's erasure of a question that has not been asked names no contract, so its 404 cannot be noted.
A node therefore answers 503 to one whose question was asked after the block that it had reached when the erasure came (`TestAPausedNodeDoesNotEraseForABearerThatWasTold404`).

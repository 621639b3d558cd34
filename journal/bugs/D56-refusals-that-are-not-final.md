# D56: a signed write that got 400, 401, 402 or 413 can still be taken

**How it showed.** In an attack on the fix of [D34](D34-refused-by-the-schema.md). Promise A32 is that nothing changes after any status from 400 to 422.
[D8](D8-refused-then-taken.md) and D34 made that true of 403, 404, 409 and 422. For the rest the guide now says only that the write is not final, which is less than the promise.

The programs did not all heed that. After a 400 or a 413 the commands did not print their random key, so running one again could ask, appeal or amend twice.
Brightwater struck a claim from its books after any refusal, and said that it had been left out. The SDKs never change a caller's key, but did not say which refusals are final.

**Cause.** A node gives 400, 401 or 413 when it cannot make out or check what was signed, so it has nothing to put on the log. A liar who holds the same signature can carry the true request.
A 402 is not noted on the log either, so the request can be carried once the cap lifts.

**What is fixed.** Each SDK says whether a refusal is for good. The commands print their key unless it is. Brightwater keeps such a claim, says so, and sends it again at each run.

**Tests.** `TestAWriteThatMayYetBeTakenGivesItsKey`, which now has 400 and 413 too, `TestBrightwaterKeepsAClaimThatMayYetBeTaken`,
and "a refusal says whether it is for good, and the write has had no other key", with its twin in Python.

**Cost.** A claim that Brightwater keeps cannot be mended under its reference until it has been refused for good.

**Left.** The promise is not kept for these statuses, for the five minutes that a signature lasts. `TestAWriteThatGot400IsNeverTaken` is marked as expected to fail.
The log cannot note the refusal of an envelope, or any liar could have a true request refused by spoiling a copy. A status outside the range would keep the promise's words, and make no request safer.
Noting a 402 on the log may be possible, and was not tried.

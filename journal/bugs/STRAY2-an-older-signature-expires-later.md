# STRAY2: a refusal did not cover an older signature that expired later

**Found by** a tester of the core, who recorded clients' requests.

**How it showed.** A claim was signed by a clock that was 30 s ahead, and sent to a node that was cut off. Signed again by a true clock, it got 402 with a proof. The client raised its cap, and claimed under a new key.
The first node came back and had its copy taken, so 2,000 was paid for 1,000.

**Cause.** The books ordered signatures by their expiry, and took that for their age.

**Fix.** A node says, beside each request that it carries, which block it had reached when that came. The books take no copy that came before the latest refusal. That is no final refusal, since a new signature may have gone to a node that was behind: its sender gets 503, and sends it again.
A signature that an earlier note covers may itself be the latest try, so it renews the note, once. Notes stay for 15 minutes, and not just until the refused signature expires.

**Tests.** `TestARefusalHoldsForAnOlderSignatureThatExpiresLater` and `TestANodeThatMissedARefusalDoesNotRefuseANewSignatureForGood` in `internal/api`.
Two attacks on the fix are in `internal/accounts`: `TestAttackCarryingAnOvertakenCopyForFree` and `TestAttackRenewingARefusalSoThatNoNewSignatureIsTaken`.

**Cost.** Three or four more bytes of log for each request. Notes take up to three times the room. A liar who holds old signatures of a request can cost a new one a 503 for each, and seven at most.

**Considered.** To note every expiry that a node could yet accept would refuse, for five minutes, each program that signs again as the documents say. To spend the late copy's signature as well would let a liar have any new one refused for good, an appeal's too.

**Limits.** A carrier that lies, or that reads its copy only after it has heard of the refusal, can still have it taken. A signature from a clock that is 30 s ahead has the same bytes as one that a true clock makes 30 s after the refusal, which must be taken.

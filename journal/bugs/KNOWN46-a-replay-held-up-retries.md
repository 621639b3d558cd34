# KNOWN46: one replayed request held up all of an application's retries

**Found by** a review of the limits, which judged that this need not be one.

**Cause.** A node carries only so many repeats for each application, and copies of one request could use them all.

**Fix.** The copies of one signed request get a 64th of that. Once they have had it, they take no turn at parsing either.

**Test.** `TestOneReplayedRequestHoldsUpNoRetryOfAnother`.

**Handshakes.** Callers that said nothing could hold all 1,024 of a node's peer handshakes, even from one address. A new caller now takes the place of the oldest from the address that has most: `TestStrangersWhoFillAllHandshakesKeepNoMemberOut`.

**Limits.** A replay has the bytes of a retry, so retries under that signature wait until the SDK signs again, in two minutes.
Strangers with many addresses look like as many holders, who need no enrolment. A peer's handshake proves nothing until it is over, so a thousand addresses that call during it can still end it.

# D8: a request that was refused could be taken later

**Found by** three independent reviews: of the API and the SDKs, of contracts and money, and of the kernel.

Also found as M6 and H13.

**How it showed.** In three independent reviews, whoever had seen a refused request carried it again once things had changed. A revoked key came back, a cancelled policy was renewed,
a claim that had been filed afresh was paid twice, and a claimant's appeals were used up.

**Cause.** A signature never expired, and only requests that were taken were remembered. Most refusals never reached the log.

**Fix.** Three rules.

- A signature expires. The time is signed beside the digest and is no part of it, so the same request can be signed again.
- An expiry alone would leave minutes in which a refusal is not final, and the claim that was paid twice needed only seconds. So the books remember a refusal until its signature has expired,
  and a node tells a refusal only once they do, or if no later block could take the request (`accounts/request_refusals.go`). A client believes a refusal only if an honest node is among those who give it.
- A public key that was revoked is never added again.

**Tests.** `TestARefusedRequestStaysRefused`, `TestARefusedRequestIsTakenLater`, `TestRefusedAppealsAreCarriedLaterAndUseUpTheClaimants`, `TestARefusalHoldsUntilItsSignatureHasExpired`,
`TestAHoldersRefusedAppealStaysRefused` and `TestAWriteIsSignedForAShortTime`. The second and third build their requests by hand, and now give them an expiry, as the API requires. They assert the same.
`TestAWriteIsSignedAgainBeforeItsSignatureExpires` shows that the Go SDK signs again in a long outage. No test shows that for a batch, or for the other two SDKs.

**Cost.** What is signed has changed, and a request takes six more bytes on the log. A client's clock must be within about three minutes of the nodes'.
A refused signed request now goes on the log once, and counts against what its node may waste for that application: by the prices, about four a second at each of 400 nodes. Past that the node says 503.
Each revocation leaves a row on the shelf.

**Left.** A 429, a 503 and silence are not final until the signature expires, and do not say that they are. [D56](D56-refusals-that-are-not-final.md) has the rest.
A node that is sent a bearer token signs for itself, and [its refusals are noted too](D58-a-bearers-earlier-try.md).

## Found in attacking the fix

Two refusals were still not true, and are fixed.

- An appeal of a question that did not exist yet got its 404 without the log, and was taken once that question had an answer. An application's now goes to the log like any other (`TestAnAppealOfNoQuestionStaysRefused`).
- A node repeated a remembered refusal even when the request had since been taken under a newer signature. It now gives the receipt (`TestARefusalIsNotToldOfWhatHasSinceBeenTaken`).

The fix also brought [D30](D30-thief-prevents-revocation.md), [D31](D31-spent-signature-for-free.md) and [D32](D32-refusals-words-on-the-shelf.md).

## Found in attacking it again

Three cases had been left open. All are fixed. Two more are in [D34](D34-refused-by-the-schema.md) and [D35](D35-refused-create-taken-later.md).

- **A holder's request that came before its policy or its question.** The books now remember that 404 too. Anyone can be such a holder, so a node gives them all one part in 64 of what it may waste for holders,
  and past that says 503, which promises nothing. By the prices that is one refusal in 12 s at each of 400 nodes, and some thirty a second at each of four. A refusal now stays on the shelf for 15 minutes at most, where it was an hour.
  `TestAHoldersRefusalHoldsBeforeItsPolicyIsMade`, `TestAHoldersAppealOfNoQuestionStaysRefused` and `TestStrangersCannotUseUpTheRefusalsOfTrueHolders` show it.
- **An erasure of a question that had not been asked.** The SDKs send its contract in the query, so that a node can check it and carry it, and the books refuse an erasure of no question.
  Without the contract it gets 503 `unverified`. In `TestAnErasureOfNoQuestionStaysRefused` the liar now sends the query again too, and the test asserts the same.
- **An appeal that got no reply, carried against a later answer.** An appeal now names its answer, by how many had been overturned before it, and the books refuse it against any other.
  The number is signed beside the digest, so an appeal that was taken is the same one when it is sent again, whatever has changed since. It can only grow, so that refusal needs no note.
  A caller that gives none means the answer that stands. The SDKs then sign for the first, and for the next only once over a third of the nodes say that it has changed, which takes no right to read.
  `TestAnAppealIsNotOfAnAnswerThatAnotherPartyWon`, `TestAnAppealIsOnlyOfTheAnswerThatStood` and `TestAnAppealIsOfTheAnswerThatItNames` show it. The other two SDKs are held to a vector, and tested against nodes that lie about the change.
  An appeal takes one more byte on the log, and one that names no answer takes a refusal for each overturn. An earlier fix, which compared the times of one key's signatures, is gone with its rows.

An appeal that is filed while the other side's is being heard still waits its turn, and is then heard whichever answer stands. That is so whoever carries it.

In Python each new signature for an appeal had a timeout of its own. So a client's only node could say for ever that the answer had changed. It now gives up in time (`test_an_appeal_gives_up_on_an_answer_that_keeps_changing`).

The command had no way to name an answer, so its appeal could be of one that had replaced what its user read. It now takes `--overturns` (`TestTheCommandAppealsOnlyTheAnswerThatItNames`), as Go has `AppealAnswer`.
An appeal that names none is still of the answer that stands, since promise A11 allows it no 409 while one does.

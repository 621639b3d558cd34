# D8: a request that was refused could be taken later

Also found as M6 and H13.

**How it showed.** In three independent reviews, whoever had seen a refused request carried it again once things had changed. A revoked key came back, a cancelled policy was renewed,
a claim that had been filed afresh was paid twice, and a claimant's appeals were used up.

**Cause.** A signature never expired, and only requests that were taken were remembered. Most refusals never reached the log.

**Fix.** Three rules.

- A signature expires. The time is signed beside the digest and is no part of it, so the same request can be signed again.
- An expiry alone would leave minutes in which a refusal is not final, and the claim that was paid twice needed only seconds. So the books remember a refusal until its signature has expired,
  and a node tells a refusal only once they do, or if no later block could take the request (`accounts/refusals.go`). A client believes a refusal only if an honest node is among those who give it.
- A public key that was revoked is never added again.

One review proposed that an appeal name the round that it is against. That is not done. An appeal that was refused now stays refused like any other request,
and a client could learn the round only from one node's word, so a liar could have had true appeals refused.

**Tests.** `TestARefusedRequestStaysRefused`, `TestARefusedRequestIsTakenLater`, `TestRefusedAppealsAreCarriedLaterAndUseUpTheClaimants`, `TestARefusalHoldsUntilItsSignatureHasExpired`,
`TestAHoldersRefusedAppealStaysRefused` and `TestAWriteIsSignedForAShortTime`. The second and third build their requests by hand, and now give them an expiry, as the API requires. They assert the same.
`TestAWriteIsSignedAgainBeforeItsSignatureExpires` shows that the Go SDK signs again in a long outage. No test shows that for a batch, or for the other two SDKs.

**Cost.** What is signed has changed, and a request takes six more bytes on the log. A client's clock must be within about three minutes of the nodes'.
A refused signed request now goes on the log once, and counts against what its node may waste for that application: by the prices, about four a second at each of 400 nodes. Past that the node says 503.
Each revocation leaves a row on the shelf.

**Left.** A 401, a 402, a 429 and silence are not final until the signature expires.
A node that is sent a bearer token signs for itself, and its refusals are not noted.

## Found in attacking the fix

Two refusals were still not true, and are fixed.

- An appeal of a question that did not exist yet got its 404 without the log, and was taken once that question had an answer. An application's now goes to the log like any other (`TestAnAppealOfNoQuestionStaysRefused`).
- A node repeated a remembered refusal even when the request had since been taken under a newer signature. It now gives the receipt (`TestARefusalIsNotToldOfWhatHasSinceBeenTaken`).

The fix also brought [D30](D30-thief-prevents-revocation.md), [D31](D31-spent-signature-for-free.md) and [D32](D32-refusals-words-on-the-shelf.md).

## Found in attacking it again

Three cases had been left open. Two are fixed, and the third in part. Two more are in [D34](D34-refused-by-the-schema.md) and [D35](D35-refused-create-taken-later.md).

- **A holder's request that came before its policy or its question.** The books now remember that 404 too. Anyone can be such a holder, so a node gives them all one part in 64 of what it may waste for holders,
  and past that says 503, which promises nothing. By the prices that is one refusal in 12 s at each of 400 nodes, and some thirty a second at each of four. A refusal now stays on the shelf for 15 minutes at most, where it was an hour.
  `TestAHoldersRefusalHoldsBeforeItsPolicyIsMade`, `TestAHoldersAppealOfNoQuestionStaysRefused` and `TestStrangersCannotUseUpTheRefusalsOfTrueHolders` show it.
- **An erasure of a question that had not been asked.** The SDKs send its contract in the query, so that a node can check it and carry it, and the books refuse an erasure of no question.
  Without the contract it gets 401, which is not final. In `TestAnErasureOfNoQuestionStaysRefused` the liar now sends the query again too, and the test asserts the same.
- **An appeal that got no reply, carried against a later answer.** The books note when each appeal's signature expires. Another by the same key that was signed no later is refused if the answer has changed since, and can be signed again
  (`TestAnAppealIsOnlyOfTheAnswerThatStood`). While the answer is the same it is taken, so a slow clock does not cost an appeal there (`TestAnAppealWithAnOlderSignatureIsTakenIfTheAnswerIsTheSame`).
  Each appeal leaves one more row on the shelf. If two machines share a key, the one whose clock is slower can be refused an appeal of an answer that the other has just won, for as long as the clocks differ.

**Still open.** If the answer was changed by another party's appeal, or under another key, nothing shows which answer a withheld appeal was meant for, and it can be carried until its signature expires.
`TestAnAppealIsNotOfAnAnswerThatAnotherPartyWon` is marked as expected to fail. Sending the appeal again under the same key, as the SDKs do, settles it one way or the other.

Two ways to name the answer were weighed, and neither was written. In the digest, it makes the same call another request once the answer has changed, so a retry would get 409.
Beside the digest, the SDKs would have to read the question first, within the window, which a token that may only appeal cannot do. The caller would have to give the answer, in every SDK.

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

**Left.** A 401, a 402, a 429 and silence are not final until the signature expires. Nor is a refusal of a holder whose policy does not exist yet, since anyone can be a holder and would then have room on the log.
A node that is sent a bearer token signs for itself, and its refusals are not noted.

## Found in attacking the fix

Two refusals were still not true, and are fixed.

- An appeal of a question that did not exist yet got its 404 without the log, and was taken once that question had an answer. An application's now goes to the log like any other (`TestAnAppealOfNoQuestionStaysRefused`).
- A node repeated a remembered refusal even when the request had since been taken under a newer signature. It now gives the receipt (`TestARefusalIsNotToldOfWhatHasSinceBeenTaken`).

The fix also brought [D30](D30-thief-prevents-revocation.md), [D31](D31-spent-signature-for-free.md) and [D32](D32-refusals-words-on-the-shelf.md).

Three cases are open, each for the life of one signature, and each has a test that is marked as expected to fail. None has had a fix written.

- A holder's request that is refused because its policy or its question does not exist yet (`TestAHoldersRefusalHoldsBeforeItsPolicyIsMade`).
  To remember those would let any stranger use up the ration that true holders share. They would need a ration of their own, chosen before the signature is checked.
- An erasure that gets 404 because its question does not exist yet (`TestAnErasureOfNoQuestionStaysRefused`). It signs its contract, which a node learns only from the question,
  so the node can neither check nor carry it. The request would have to send its contract.
- An appeal that got no reply, and whose sender then appealed under another key, can be carried against the answer that the second one won (`TestAnAppealIsOnlyOfTheAnswerThatStood`).
  It would have to sign the answer that it is against, in all three SDKs. Sending it again under the same key, as the guide says, is safe.

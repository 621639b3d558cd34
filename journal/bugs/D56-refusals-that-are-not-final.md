# D56: a signed write that got 400, 401, 402 or 413 could still be taken

**Found by** an attack on the fix of [D34](D34-refused-by-the-schema.md).

**How it showed.** In an attack on the fix of [D34](D34-refused-by-the-schema.md). Promise A32 is that nothing changes after any status from 400 to 422.
[D8](D8-refused-then-taken.md) and D34 had made that true only of 403, 404, 409 and 422, and the guide had been reworded to say less. A sender who trusted the promise could claim again under a new key, and be paid twice.

**Cause.** A node gave 400, 401, 405 or 413 when it could not read or verify what was signed. It then has nothing to put on the log, and a liar who holds the signature can carry the true request.
A 402 was not noted on the log, so the request could be carried once the cap had lifted.

**Fix.** A node refuses a signed write only after it has verified the signature under a live key, and then only if no block could take it or the log has noted the refusal. The guide has its old words again.

- Before that point it says 503 with the new code `unverified`, names the same fault, and says to keep the key. One function does that for every route and every row (`api/signed.go`).
  It goes for a key that is unknown, expired or revoked too: one may yet be added, and a copy may have been taken before one ended. Only what is too short to hold a signature gets 401.
- The log notes a 402, as it does a 404. A 413 is given once the signature has shown that what was signed is itself too large.
- The SDKs stop when over a third of their nodes say `unverified`, so a wrong key or clock still fails at once. That error is not a refusal for good: the commands print their key, and Brightwater keeps its claim.

The log cannot note the refusal of an envelope, or any liar could have a true request refused by spoiling a copy. To note that of an unknown key would have let any stranger write to the log. Strangers have gained no way onto it.

Reading every refusal again showed two more that were not final, and both are fixed.

- A 403 for a missing scope was taken to hold for good, but a key that has expired can be added again with more scopes. It is now noted if the signature outlasts the key.
- A node held that nobody else has the signature that it makes for a bearer, even after it had put that on the log. From then on it now tells only a refusal that is settled.

**Tests.** `TestAWriteThatGot400IsNeverTaken` spoils a true request in thirteen ways. It wanted 400 and then no question, which only a note of the envelope could give. It now wants a reply that promises nothing.
The others are `TestAWriteUnderAKeyThatIsNotLiveGetsNoRefusal`, `TestAQuestionThatGot402StaysRefused`, `TestAWriteThatGot413IsNeverTaken`, `TestARefusalForAScopeOutlastsItsKey`,
`TestABearersWriteThatWasCarriedIsRefusedOnlyForGood`, `TestAnSDKGivesUpOnAWriteThatCannotBeVerified`, `TestAWriteThatMayYetBeTakenGivesItsKey`, `TestBrightwaterKeepsAClaimThatMayYetBeTaken`,
and "a refusal says whether it is for good, and the write has had no other key", with its twin in Python.
Older tests that wanted 400 or 401 for a signed write now want 503, and those that held a 402 not to be for good now hold that it is.

**Cost.** A signed write with a wrong key or clock gets 503 where it got 401. So does a whole signed batch whose key may not ask. Reads get what they did.
A signed question at the cap now goes on the log once, within what its node may waste for that application, and past that gets 503.

**What no node can speak for.** A proxy, or the HTTP server for what is not HTTP, may give 400, 401 or 413 by itself. So the SDKs do not count those as for good.
And no refusal binds a later change that two thirds of the validators sign, such as new rules, or making that very token an administrator's key.

## Found in attacking the fix

- Brightwater struck out a claim that got 402, since that was now for good, so no later run sent it. It keeps it again, as its guide says (`TestBrightwaterKeepsAClaimThatMayYetBeTaken`, whose row for 402 is as it was).
- A command with a revoked token exited with 1, as if trying again could help. It exits with 4 again, and still prints its key (`TestACommandWithARevokedTokenExitsAsRefused`).
- A true signature in base64, or after `0x`, got 401, and a signed batch at a wrong path got 404. A liar could carry either. Both now get `unverified` (`TestAMisspeltSignatureOrBatchGetsNoRefusal`).
- A signed batch that named no application got 401 unread, and a liar could guess the name. It is now read, and gets `unverified` if a row has a signature or the body cannot be read (`TestASignedBatchThatNamesNoApplicationGetsNoRefusal`).
  A stranger could already have any batch read, by naming any application. What has no credentials, no signature's header and no route is still told 404, since nothing shows it to be a write.
- A bearer's refusal did not hold for its earlier try ([D58](D58-a-bearers-earlier-try.md)), and a create could still [become cheap enough](D35-refused-create-taken-later.md#found-in-attacking-the-fix).

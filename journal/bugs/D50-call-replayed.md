# D50: a validator that is asked in a search can read the statement

**Found by** someone whom the record does not name.

**How it showed.** A statement's only keeper was out of reach for a moment, so the reader's node asked the other validators. One of them sent the same message to the keeper, and was shown the words.
It was no keeper, and had never been sent the text.

**Cause.** A search sent the reader's signed call to each validator that it asked. The call names the question and a time, but no node, so a keeper took it from anyone for two minutes.
The search for a [first salt](D21-keys-across-tokens.md) was worse, and sent each of them the words.

**Fix.** The reader's node keeps the call's signature to itself. It sends each validator a *pass* (`record/pass.go`): an Ed25519 signature of that validator's number, whose secret key is the second half of the call's signature.
A pass is no good at any other keeper, and no other can be made from it. So the SDKs sign what they did, and need no node's number. The search for a salt now sends the new salt, and gets back the old one, with no words either way.

**Tests.** `TestAValidatorThatIsAskedInASearchCannotReadTheStatement`, `TestAPassIsGoodOnlyForItsCallAndItsValidator` and `TestRecallingASaltShowsNobodyTheWords`.

**Cost.** The keepers' messages have changed. Each takes two multiplications on the curve to make, and three to check. The pass is a published scheme. A library checks its signature, but we work out its key, and sign, ourselves.

**Left.** A node that the reader itself asks sees the text, as it must in order to serve it, and the SDKs ask over a third of theirs. A validator that is asked for a salt can test guesses at the words.

## Found in reviewing the pass

No flaw. Its nonce follows from all that its challenge does, its hashes have purposes of their own, and its key is bound to the network and the whole call. No SDK makes or checks a pass.
It had a Schnorr signature of our own making, which is now plain Ed25519, so that a library checks it. Signing stays ours, in five lines, since no library signs with a bare number.
A key that each SDK made and vouched for would need none of our own arithmetic, but would change how every reader of statements signs, and protect no more.

The tests try small points in every spelling (`TestNoPassIsMadeOfSmallPoints`, `TestAPassCannotBeBentBySmallPoints`), a number that is not reduced, and a chosen R (`TestNoPassIsMadeByCancellingTheKey`).
`TestAPassIsPlainEd25519AndHasANonceOfItsOwn` holds the signing to Go's own library. `TestEveryGenuineCallHasAPass` and `TestTheCallsOfEverySDKHavePasses` show that no true call is shut out.

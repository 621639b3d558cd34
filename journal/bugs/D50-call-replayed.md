# D50: a validator that is asked in a search can read the statement

**How it showed.** A statement's only keeper was out of reach for a moment, so the reader's node asked the other validators. One of them sent the same message to the keeper, and was shown the words.
It was no keeper, and had never been sent the text.

**Cause.** A search sent the reader's signed call to each validator that it asked. The call names the question and a time, but no node, so a keeper took it from anyone for two minutes.
The search for a [first salt](D21-keys-across-tokens.md) was worse, and sent each of them the words.

**Fix.** The reader's node keeps the call's signature to itself. It sends each validator a *pass* (`record/pass.go`): a Schnorr proof that it knows the signature, made for that validator's number.
A pass is no good at any other keeper, and no other can be made from it. So the SDKs sign what they did, and need no node's number. The search for a salt now sends the new salt, and gets back the old one, with no words either way.

**Tests.** `TestAValidatorThatIsAskedInASearchCannotReadTheStatement`, `TestAPassIsGoodOnlyForItsCallAndItsValidator` and `TestRecallingASaltShowsNobodyTheWords`.

**Cost.** The keepers' messages have changed. Each takes two multiplications on the curve to make, and three to check. The pass is a published scheme, but the code is our own.

**Left.** A node that the reader itself asks sees the text, as it must in order to serve it, and the SDKs ask over a third of theirs. A validator that is asked for a salt can test guesses at the words.

# TEXT4: a gateway's refusal of the probe vouches for a prompt that was cut

A tester of the reader's fixes found it. A correction was cut off, and the old figure was paid.

**Cause.** A server that refused a long prompt was taken never to cut one. But the refusal may be a gateway's.

**Fix.** Only counts vouch for a prompt. A refused probe is a failed one, as in TEXT3.

**Test.** `TestAProbeThatFailsNeitherVouchesForAPromptNorLosesItsReply`.

**Cost, and what is left.** With a context of 16,384 tokens, a prompt of over about 13 kB takes some three more calls each time, and twice the tokens.

**What failed.** The first form of the fix left a dev network with no answers, since its stub models reject every probe. A server that rejects even the shortest cannot be checked, and is heard: see `TestAServerThatTakesNoProbeOfAnyLengthIsStillHeard`.

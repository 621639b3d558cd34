# OLD18: a link that half can load ends the claim

Found by a tester of the stated limits. Two validators of four could not load a link for 75 s, and the claim ended undetermined.

**Cause.** Only a count that passed could be held.

**Fix.** See [X18](X18-a-link-that-only-some-can-read.md).

**Test.** `TestALinkThatLoadsForOnlySomeSeatsOutlastsThePatience`.

# LOG5: a link that half can load ends the claim

Found by a tester of the log under faults. A link gave 503 to half of the validators, and the claim ended undetermined.

**Cause.** Only a count that passed could be held.

**Fix.** See [X18](X18-a-link-that-only-some-can-read.md).

**Test.** `TestALinkThatLoadsForOnlySomeSeatsOutlastsThePatience`.

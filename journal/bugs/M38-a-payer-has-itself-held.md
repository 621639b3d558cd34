# M38: a payer had a site ask it to wait, and its claimants' claims were not heard

**Found by** a search for ways round the fix of [M10](M10-a-payer-shuts-out-its-claimants.md).

**How it showed.** A payer named an address at which each of a policy's sites answers 429 with `Retry-After`. No seat could then read those sites for a claim by another application on that policy.

**Cause.** Such a wait holds the rest of the host for one application ([E21](E21-retry-after-holds-all.md)), and pages were fetched in the name of the policy's owner alone.

**Fix.** A hearing remembers the first other application that waits on it, even if the owner's own question called it. A fetch that a site puts off for the owner is sent in that name.
Since [V30](V30-a-claim-in-anothers-name.md) it remembers them all.

**Tests.** `TestAHeldApplicationFailsNoFetchThatItShares`, in `internal/judge/runner`, and `TestSeatsLearnOfAnotherNameToFetchIn`, in `internal/hall`.

**Cost.** A host that has asked for time may be asked once more for such a claim, at another address, and is then held for all. A hearing's saved state has one more field.

**Left.** A watch, and a holder with no sponsor, have no other name: see [M10](M10-a-payer-shuts-out-its-claimants.md).

# D27: any application could put a claim in a holder's lists

**Found by** an independent review of the API and the SDKs.

**How it showed.** In two independent reviews, a stranger made a policy that named a holder's public key and had a claim paid on it. That claim was then in the holder's own list.

**Cause.** A holder's lists had every question on a policy that named it, and anyone can name a holder.

**Fix.** A holder has the same rule as an application: its lists, totals and events have what it asked, and it names a payer or a contract to see more.

**Tests.** `TestNobodyCanPutAClaimInAHoldersLists` and `TestAStrangerPutsAClaimInAHoldersLists`.

The TypeScript test "a holder reads and appeals what a stranger cannot see" followed a claim that the payer had asked, and now names that payer.

**Cost.** A claim that the payer or a watch asked for a holder is in its lists only with `owner` or `contract`.

**Left.** The policy itself is in the holder's list of contracts, with its owner's name, since that is how a holder finds its policies.

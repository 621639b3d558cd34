# P3: a restored hearing had other terms

**Found by** an independent review of what a checkpoint leaves out.

**How it showed.** A threshold was raised during an incident, and a claim on its later part was appealed. One seat found two sites gone. A hall that was restored during that appeal
soon had another state than one that had run on, so its node would have forked.

**Cause.** A hearing keeps a short copy of the question that called it, and makes its case from that when it is restored, resumed or read again. The copy lacked the beginnings of the policy's earlier incidents.
In an appeal, what a vote comes to can turn on the terms, and so can which seats have strayed.

**Fix.** The copy has those beginnings.

**Why tests missed it.** Those on amended policies ran without the restored twin.

**Tests.** `TestARestoredHallHearsALaterPartUnderTheSameTerms`.

# D62: a keeper that lacked the votes on a question dropped its reasons

**Found by** an independent tester of the operator's tools.

**How it showed.** All validators moved old votes to `cold_records`. The three keepers were replaced one at a time, and each left in good order. No new keeper had an appeal's reason,
though `tallyhall_unrepaired_keepers` was 0 and another node still showed the votes. One lost disk then lost it, in 2 runs of 2.

**Cause.** Only the vote record had a reason's hash, and each node keeps those for as long as it likes. A newcomer without the record took a true copy for a false one, dropped it, and said that it was done.
A holder without the record did not offer its copy. If the question had an erasure from before the appeal, it even destroyed it.

**Fix.** An appeal with a reason leaves a row on the shelf, with the hash and the time. Every node has the shelf, and keepers go by that and read no vote record.

Two other ways were weighed. To take a copy unchecked would let a liar fill a keeper's disk, or take the true text's place. To ask the others for the record would be a search of the whole network, every hour, for each reason whose votes nobody has.

**Test.** `TestAReasonIsKeptWithoutItsVoteRecord`, with the record missing at the new keeper, and at the old one.

**Cost.** The state grows by about 130 bytes for each appeal with a reason, for good. That changes the rules, so the specimen of rules 2 was saved again. Reasons are now repaired even once nobody has their votes, as statements are.
A node still lists a reason only while it has the votes.

# VAULT1: replacing a validator's keys lost every old vote in its archive

**Found by** a tester of the archive.

**How it showed.** The only validator with an archive had its keys replaced. It then packed its history again without votes, and every validator answered 410 for an export.

**Cause.** A node took a pack only on its own present key's signature, or on those of over a third. It fetched all else from its peers, which had dropped the votes.

**Fix.** A pack can now [stand in for a peer](../packs-as-donors.md), whoever made it. A node looks in its archive before it gives up on any votes, and gives up on none while the archive is away.

**Cost.** A node with new keys reads its whole archive onto its disk, checks a seal for each block, and packs it again. This does not bring back votes for a node that has already dropped the heights that it packed without them. Its full packs are still in the archive, but its present key's signatures name the others.

**Test.** `TestVotesThatNoPeerHasComeFromThePacksOfAnEarlierKey`, `TestAHoleIsFilledFromAnybodysPacks` and `TestAPackOfNonsenseIsPassedOver`.

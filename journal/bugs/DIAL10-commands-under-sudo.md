# DIAL10: commands under sudo left files that the node could not read

**Found by** a tester of the operator's tools, by reading.

**Cause.** Only `found` and `change` looked at whose directory it was. `upgrade`, `recover`, `restore` and `keys` wrote private files as whoever ran them.

**Fix.** They refuse before they write. The node's user is the owner of its data's mark, or else of its keys, or else of its directory. What root owns bars nobody, since root reads anyone's files, and a volume may be root's and open to a group.

**Tests.** `TestARestoreIsRefusedToAnyoneButTheDirectorysOwner` and `TestAnUpgradeOrARecoveryIsRefusedToAnotherUser`. They need root.

**What remains.** A restore into a directory that does not exist yet cannot know whose it is to be.

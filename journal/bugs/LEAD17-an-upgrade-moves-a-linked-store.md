# LEAD17: an upgrade moved a linked store onto the main disk

**Found by** a tester who followed up leads. `data/store` was a link before the upgrade, and a directory afterward.

**Cause.** The working copy lay in `data`, and was renamed over the link.

**Fix.** A linked database's successor is made beside its folder, and only links are moved. The command names the old folders.
A database that is a disk's top folder, or has links within it, is refused from the dry run on, with the way to arrange it.

**Test.** `TestAnUpgradeLeavesLinkedDataOnItsDisk`.

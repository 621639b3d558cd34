# UPG4: a killed upgrade left a folder beside a linked store

**Found by** a tester of upgrades.

**Cause.** The folder was made and synced before the link by which the next run finds it.

**Fix.** The link comes first.

**Test.** `TestNoFolderIsMadeBeforeTheLinkThatFindsIt`.

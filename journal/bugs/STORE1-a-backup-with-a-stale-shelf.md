# STORE1: a backup passed its check with a shelf of another height

**Found by** a tester of backups.

**How it showed.** One bit flipped in the last entry of the shelf's manifest. The backup was saved, and a node that restored it called it damaged.

**Cause.** The check held the rows to the seal, but not their height, which a start does.

**Fix.** It makes that comparison too.

**Test.** `TestAStoreWhoseShelfIsOfAnotherHeightIsNotWhole`.

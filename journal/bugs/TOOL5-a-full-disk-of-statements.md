# TOOL5: a full disk of statements made a node panic

**Found by** a tester of upgrades.

**Cause.** Pebble reports a failed write of its manifest as fatal, and the keeper panicked at that.

**Fix.** The index is given up, and made again from the file at its next use.

**Test.** `TestAnIndexWhoseManifestMeetsAFullDiskIsMadeAgain`.

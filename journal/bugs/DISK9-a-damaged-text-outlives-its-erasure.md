# DISK9: a text with one flipped bit outlived its erasure

**Found by** a tester of disks and backups.

**How it showed.** The whole text stayed readable in a keeper's file.

**Cause.** An index that was made again stepped over the damaged entry, and erasure goes by the index.

**Fix.** All that the index steps over is overwritten, and so is a torn end before it is cut off.

**Test.** `TestADamagedTextThatTheIndexLacksIsDestroyed`.

# DISK5: the scrub never read stored events

**Found by** a tester of disks and backups.

**How it showed.** A flipped bit among the events went unnoticed, and the store was called sound.

**Cause.** The scrub followed heights and results, which lead to no events.

**Fix.** It also reads every key of the history, and every frame that one finds.

**Test.** `TestAScrubReadsTheEvents`.

**Cost.** A pass reads most frames twice.

# X11: parking a hearing lost its passages

**Found by** [an outside check](../outside-checks.md).

**How it showed.** In [the outside check](../outside-checks.md) on seed 194413, eight final answers cited no page, though no seat of theirs had restarted or lied. All eight had been parked during a partition. The answers were right.

**Cause.** Parking releases the seats that have committed and not yet revealed. A judge that was released forgot its grounds, so its reveal after the hearing resumed had no passage.

**Fix.** A judge keeps the grounds of the last 1,024 hearings that it has revealed in or been released from, apart from those on which it must not sit again. If it has lost them even so, it [reads again](X3-answer-without-articles.md).

**Test.** `TestASeatKeepsItsPassagesWhileItsHearingIsParked`, in `internal/judge`.

**Found by the next outside check.** On seed 144898 a count waited 15 s for a seat that had been killed. The three that had revealed sat in 1,400 other hearings meanwhile, and the answer had no passage.
A judge now also keeps the grounds of the last minute, up to 8,192 hearings. `TestABusySeatKeepsItsPassagesUntilItIsRecalled` stages that case. What is forgotten even so is [X3](X3-answer-without-articles.md)'s.

**Cost.** A few megabytes of memory, by estimate, and up to about 315 if every vote has the most evidence that it may.

# X11: parking a hearing lost its passages

**How it showed.** In [the outside check](../outside-checks.md) on seed 194413, eight final answers cited no page, though no seat of theirs had restarted or lied. All eight had been parked during a partition. The answers were right.

**Cause.** Parking releases the seats that have committed and not yet revealed. A judge that was released forgot its grounds, so its reveal after the hearing resumed had no passage.

**Fix.** A judge keeps the grounds of the last 1,024 hearings that it has revealed in or been released from, apart from those on which it must not sit again. If it has lost them even so, it [reads again](X3-answer-without-articles.md).

**Test.** `TestASeatKeepsItsPassagesWhileItsHearingIsParked`, in `internal/judge`.

**Cost.** About a megabyte of memory.

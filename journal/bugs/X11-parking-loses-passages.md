# X11: parking a hearing loses its passages

**How it showed.** In [the outside check](../outside-checks.md) on seed 194413, eight final answers cited no page, though no seat of theirs had restarted or lied. All eight had been parked during a partition. The answers were right.

**The cause.** Parking releases the seats that have committed and not yet revealed. A judge that is released forgets its grounds, so its reveal after the hearing resumes has no passage. By reading, a first reveal forgets them too.

**Open.** No fix has been tried. The judge could keep its grounds until they are pushed out, but it also uses them to tell that it has spoken in a hearing, so those two must first be parted.

**The test.** `TestASeatKeepsItsPassagesWhileItsHearingIsParked`, in `internal/judge`, is expected to fail. It shows the judge's half. No count or appeal depends on passages.

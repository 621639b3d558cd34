# H32: liars who committed one by one voided a clear claim

**Found by** an independent review of the fix of [X2](X2-slow-seats.md).

An independent review of the fix of [X2](X2-slow-seats.md) found it. Of 100 validators, some honest ones could not load the pages for 30 s. A third said that they were slow, and one of those committed every 25 s.
With a patience of a minute, the claim ended undetermined after 3m45s, and the reason blamed a fault that had outlasted it.

**Cause.** Each commitment renewed the time in which the hearing was let finish. So it was never parked, which is how seats that have stopped are called again. At the outer limit it was given up without its last try.

**Fix.** Both ways of running out of patience now give that try first (`outOfPatience`, in `steering/waiting.go`).

**Test.** `TestLiarsWhoCommitOneByOneCannotPreventTheLastTry`, in `internal/hall`.

**Left.** Such liars can still delay a claim that needs those seats, by about half a minute for each liar, and at most until three minutes after its patience.

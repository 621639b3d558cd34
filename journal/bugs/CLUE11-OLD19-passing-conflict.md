# CLUE11: sites that conflict for 30 s void a claim, and a true answer under appeal (OLD19, V34)

**Open. Found by** a tester who followed the leads of a review.

**It takes** plain use

**How it shows.** Three sites say 0, 31 and 70 hours for 30 s, and then 0, 70 and 70. One claim is first heard then. Another was accepted for 5,000, and is appealed then. Both should be paid. The first is final as `sources_conflict`, and the second as `across_threshold`. Both pay 0 and are `unresolved`, so they can be retried.

**Cause.** `mayOutwait` in `internal/judge/conflict.go` waits only `longestLag`, 15 s, and a count that has passed is never read again.

**A cure that has not been tried.** Read again later, and let the conflict stand unless the later seats have read every page that it rested on. A true conflict then takes longer.

**Runs.** It showed in 2 of 2. The control passed.

**Test.** `scripts/check-bugs CLUE11` is expected to show it.

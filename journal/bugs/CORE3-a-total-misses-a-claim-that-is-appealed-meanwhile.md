# CORE3: a total, or one page of a list, misses a claim that is appealed meanwhile

**Open. Found by** a tester of the core.

**It takes** plain use. Several slow lists run at one node, and an appeal is heard within one page's time.

**Steps.** A policy has 3,000 accepted claims, with the default window. Six readers ask for `/v1/questions/totals?contract=p`, while some claims are appealed.

**Expected.** 3000, always.

**Got.** 200 with 2999 or 2998, about one time in three. A one-page list of 22 claims also lacked one, in a soak of a race build.

**Cause.** `openAfter` in `internal/api/open.go` reads memory, then the shelf in pieces, then memory again. That allows for one move. An appeal makes two: off the shelf, and back. The claim is then in none of the three reads. Scans rest between pieces, so a page can take seconds. By the code, CSV files, totals with a deadline filter and parked claims that get their turn share this. Slower models make it rarer.

**A cure that has not been tried.** Keep a loaded question in the shelf's indexes, or note the ids that leave the shelf during a page and look at them at its end. Either costs little.

**Runs.** 3 of 3. The control, with no appeals, counted 3000 in all 25 totals.

**Test.** `scripts/check-bugs CORE3` is expected to show it.

# HULL2: a claimant's links crowd the payer's correction out of an appeal, and it is paid

**Open. Found by** a tester of the core.

**It takes** a hostile claimant, and a raised `max_appeals`.

**Steps.** Set `max_appeals=8`. A holder and its broker use their 16 appeals, each with eight links to harmless articles. The payer then appeals with links to two corrections, which no feed lists.

**Expected.** the corrections are read, and nothing is paid.

**Got.** 202, but no validator fetches them. The claim is paid 5,000, with no hold, no `link_unread` and no `ignored_links`.

**Cause.** `WithArticles` in `contract/cover_subject.go` silently keeps the first `maxLinks`, 64, plus the relied articles. `Cited` and `Linked` put the oldest appeals first. With `mostSeen`, that room fits only two appellants with two appeals each. A holder has two more, and `max_appeals` may be 8.

**A cure that has not been tried.** Size the room from the question's limits, or give each appellant its own. Never drop the present appeal's links. Seats may fetch more pages.

**Runs.** 2 of 2. It did not show at `max_appeals=4`. In the control the same appeals repeat eight links, and the payer wins.

**Test.** `scripts/check-bugs HULL2` is expected to show it.

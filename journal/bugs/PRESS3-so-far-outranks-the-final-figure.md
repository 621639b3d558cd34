# PRESS3: "20 hours so far" outranks the final 53 hours, if the follow-up is vaguely dated

**Open. Found by** a tester of reading.

**It takes** plain use

**Steps.** Each paper reports "20 hours so far, since 06:00 on Monday". Its follow-up says "53 hours last week". All of that week is covered.

**Expected.** 1000, as the follow-up gets by itself.

**Got.** Four validators answer `hours: at least 20`, and leave the claim unresolved. The same pages will always give that. By `try`, an undated follow-up does the same, and an earlier "the port stays open" makes a conflict.

**Cause.** `weighVague` in evidence/vague.go lets the vague report only object. `Voice.state` then keeps it as a doubt of the bound. It drops a bound that a report satisfies, but never a report that its doubt satisfies.

**A cure that has not been tried.** Where a later figure fits an earlier bound, report that figure with the dates that both allow. Keep the doubt if the vague span leaves the cover.

**Runs.** 3 of 3, all on four validators. The control passed 3 of 3.

**Test.** `scripts/check-bugs PRESS3` is expected to show it.

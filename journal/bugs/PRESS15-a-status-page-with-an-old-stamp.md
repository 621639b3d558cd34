# PRESS15: a status page with an old stamp can report no new closure

**Open. Found by** a tester of reading.

**It takes** plain use

**Steps.** Under `port_closure`, three standing pages say "closed for 53 hours from 06:00 on Monday 8 June 2026". Their site builder's JSON-LD says when each page was made and last edited: 2021 and 2023.

**Expected.** 1000, which fe2fbafc's `try` awards.

**Got.** `sources_conflict`, because each page "withdraws or disputes the report". The rule about a date after its page is documented. Its effect on boards is not, nor is the remedy, `date: feed`.

**Cause.** `task.span` in judge/sites.go knows that a named page with an old stamp is a board, but only if the template has `articles`. Otherwise `ReadDates` sets `TooLate`, and `readFields` calls that a dispute.

**A cure that has not been tried.** Take a named page whose stamps are far older than the claim for a board, with or without `articles`. At least give a cause of its own, which names the remedy.

**Runs.** 3 of 3, 1 on four validators. The control passed 3 of 3.

**Test.** `scripts/check-bugs PRESS15` is expected to show it.

# CLUE5: one closure is paid twice after a correction (PAY11)

**Open. Found by** a tester who followed the leads of a review.

**It takes** plain use

**How it shows.** Three feeds list one closure, with the id `KES-1`, and the template declares `ids: [id]`. A claim is paid 5,000. The feeds move its beginning by 80 hours, and keep the id. A second claim should be `already_paid`. It is paid 5,000 more.

**Cause.** `Ledger.Claim` in `internal/rules/ledger` tells losses apart only by when they began.

**A cure that has not been tried.** Keep the row's id with the loss, and let a later finding with that id replace it. Votes and the ledger would have to carry ids.

**Runs.** It showed in 2 of 2. The control passed.

**Test.** `scripts/check-bugs CLUE5` is expected to show it.

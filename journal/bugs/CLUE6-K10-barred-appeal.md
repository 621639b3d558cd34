# CLUE6: an insurer that has lost appeals cannot stop a wrong payout (K10)

**Open. Found by** a tester who followed the leads of a review.

**It takes** plain use

**How it shows.** An insurer has the default allowance of 60. It appeals 65 of 260 claims, and loses. Another claim is accepted, and the sites then correct 70 hours to 7. Its first appeal of that claim should be heard. It gets 429 until the window closes, and then 409. The claim is final, and paid 5,000. The window here is 20 s. By the formula, a window of two hours needs 180 losses at once.

**Cause.** `withinAllowance` in `internal/accounts/request_questions.go` refuses the appeal, and nothing holds the window.

**A cure that has not been tried.** Scale the allowance with the payer's claims, and let it be changed. Or take such an appeal into a slower line. That costs more hearings.

**Runs.** It showed in 2 of 2. The control passed.

**Test.** `scripts/check-bugs CLUE6` is expected to show it.

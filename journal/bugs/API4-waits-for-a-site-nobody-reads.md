# API4: with `combine`, a claim on healthy sites waits out its patience, and ends as "the sources could not be read"

Found by a tester of the API. Three healthy sites said "more than 24 hours", and the claim waited out its patience.

**Cause.** Seats found two sites enough, and the ruling waited for the third.

**Fix.** The ruling never waits for a vote that is `pinned`, which is the seats' own test.

**Test.** `TestSeatsAndCountsWaitForTheSameSites`.

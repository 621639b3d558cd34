# SUM7: a lesser loss on the next day voided a greater one

Found by `TestHindsight`, in 3 of 15,000 new lives.

**How it showed.** Pages gave only days, and the policy had no zone. A loss of 400 was paid. One of 2,000 from the day before then ended undetermined, though at least 1,600 more was owed whenever each began.

**Cause.** Two days running may be 74 hours apart, so the two might be one incident or two ([K8](K8-a-day-was-fifty-hours-in-any-policy.md)). The doubt voided the whole claim.

**Fix.** Such a claim gets what it adds to all the incidents that it may be part of, under the least of their terms. It becomes an incident of its own, so a claim that dates it apart can get the rest.

**Tests.** `TestALossThatMayBePartOfAnotherGetsWhatItAdds`, `TestVagueDatesNeverPayMoreThanTrueOnes`.

**Rejected.** To join the two would let a later part of the second, which is apart from the first, be paid again in full.

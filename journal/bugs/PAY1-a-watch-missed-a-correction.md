# PAY1: a watch missed a correction that left the middle answer as it was

**Found by** a tester of payments. One of three sites corrected the end of a closure. A claim by hand was paid 5,000, and the watch opened none.

**Cause.** News was sought only in each field's median, while claims are chosen by what each site states.

**Fix.** A check is also compared by the vote that most seats gave, or by all their votes if none has most. A change there is treated as a small correction. Comparing all votes always would let one liar make every check news.

**Test.** `TestAWatchFollowsACorrectionThatLeavesTheMiddleAnswer`, in `internal/hall`.

**Cost.** A site that goes down for three checks, or comes back, costs a sure check.

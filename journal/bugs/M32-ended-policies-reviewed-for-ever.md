# M32: a watched policy was looked at every ten minutes for ever

**Found by** someone whom the record does not name.

**How it showed.** A template read `asked`, and its watch had a finding. A year after a policy's cover had ended, it was still looked at over 4,300 times a month.
Each look is charged to the owner's ration, which the claims on its live policies need, and ended policies only grow in number.

**Cause.** Since [M11](M11-watches-miss-payments.md) a watch never lets a policy go. Its checks slowed, but these looks did not.

**Fix.** Once a policy's pace has slowed, time alone has it looked at no more often than that.

**Test.** `TestAnEndedPolicyIsReviewedEverMoreRarely`, in `internal/accounts`. `TestASlowedWatchStillClaimsWhatTimeBrings` shows that a waiting period is still paid.

**Cost.** A finding that comes to pay by time alone, over 30 days after the cover, is claimed up to one check's interval later. If it pays only between two such looks, it needs a claim by hand.

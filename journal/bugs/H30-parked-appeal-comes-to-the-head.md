# H30: claims behind a parked appeal could still fill the hall for good

**Found by** an independent review of the fix of [H1](H1-claims-behind-a-parked-appeal.md).

An independent review of the fix of [H1](H1-claims-behind-a-parked-appeal.md) found it. An appeal was parked while an earlier answer on its policy was still in its window. When that one became final, later claims
stayed in memory behind the appeal. If they filled the application's room before its next try, nothing ever ended, and all new questions were refused. Nobody had to lie.

**Cause.** Only a docket that a block had stirred was checked for a stall, and a timer that moved its head did not stir it.

**Fix.** It does (`settleDue`, in `kernel/docket.go`).

**Test.** `TestAParkedAppealThatComesToTheHeadOfItsDocketIsResumed`, in `internal/hall`. Two of its five timings were still open after twice the patience.

**Cost.** None that was measured.

# PAY11: a move to a template with a tighter tolerance on `began` pays a settled incident again

Found by a tester of payments.

**Steps.** Follow the example in POLICIES.md, "An incident pays once", on `port_closure`. A closure at hour 0 is paid 5,000. One at hour 71 is `already_paid`. It is later put at hour 80, and is still `already_paid`. Move the policy to version 2, whose only change is `began: {within: 2h}` in place of 12h. Claim again, on the same pages.

**Expected.** `already_paid`, or the move is refused.

**Got.** The same answer is paid 5,000. A sweep after the move would do the same on every such policy.

**Cause.** An event's reach is taken from the asking template, so a tighter tolerance shrank it.

**Fix.** Such a move is refused. A policy that made one under rules 3 is not mended.

**Test.** `TestAMoveLeavesAloneWhatEditionsShare`.

**Since [one sum](../one-sum.md), the second payment is intended,** with or without a move. A final answer that puts the closure at hour 80 is believed, and that is outside the incident of 72 hours. So the move is no longer refused. `TestStories`, in `internal/rules/ledger`, holds the new total.

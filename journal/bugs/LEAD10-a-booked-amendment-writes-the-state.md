# LEAD10: an amendment that is booked for next month writes today's state

Found by a tester of open leads.

- **Steps, expected, got:** A template's state sums `params.fee` for each paid claim. The fee is 50. Book 700 from 30 days on. A claim is paid today, under version 1. Cancel from day 20, so that 700 is never in force. Expected `fees: 50`. Got 700, for good. The shipped `cover_left` reads rightly on the policy, since `ShownState` works it out again.

**Cause.** The state was written under the period's last revision, begun or not.

**Fix.** It is written under the last that has begun.

**Test.** `TestABookedAmendmentDoesNotWriteTodaysState`.

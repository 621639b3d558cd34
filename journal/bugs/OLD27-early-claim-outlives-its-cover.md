# OLD27: a claim that was filed early was paid for a loss after the cancellation

Found by a tester of the documented limits.

**How it showed.** A claim was told "too early", and the policy was cancelled. The port then closed, the papers gave only the day, and an appeal was paid.

**Cause.** A span was ruled on by the policy's history as it was when the question was asked.

**Fix.** It is settled by the present history, up to the moment at which a sure count first saw the report. With claimants the cancellation also [waits](OLD13-cancel-on-the-day.md), so that day is covered.

**Test.** `TestAnEarlyClaimIsNotPaidByTermsThatHaveEndedSince`.

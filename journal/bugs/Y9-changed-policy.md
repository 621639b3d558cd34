# Y9: a watch did not notice that a policy had changed

**Found by** an independent review of payments, waiting and restarts.

**How it showed.** Under `pays: once`, an amendment made the finding worth a payout, and no claim was opened.

**Cause.** Only a new finding or a new member had policies held against the finding.

**Fix.** The one rule of [M11](M11-watches-miss-payments.md). A policy is looked at when it is changed, and when booked terms begin.

**Tests.** `TestAWatchDoesNotNoticeThatAPolicyHasChanged`, and `TestLedgerModel`.

**Cost.** One look for each change.

# LEAD21: a claim that was filed early was paid the old sum for a loss after a cut

Found by a tester who followed up leads.

**How it showed.** As [OLD27](OLD27-early-claim-outlives-its-cover.md), with an amendment in place of the cancellation.

**Cause and fix.** The same.

**Tests.** `TestAnEarlyClaimIsNotPaidByTermsThatHaveEndedSince`, where the cut comes at once, and `TestAnEarlyClaimGainsNothingOnceAChangeIsPutOff`, where it waits.

**The first script still fails, and so does its control.** Its policy has an asker, so the cut waits for the day's end, and the old sum is owed. The script wants 100 at most. No sound rule gives that, as two worlds show.

| second | the script | its twin |
|---|---|---|
| -1 | | the port closes |
| 0 | the payout is cut from 1,000 to 100 | the same |
| 3 | the port closes | |
| 6 | the papers say that it closed today, for 0.001 hours | the same |
| 7 | the asker claims or appeals | the same |

Every request and every page has the same bytes at the same moment, since the papers print only the day. So any rule pays both alike, even one that reads the pages as the cut is made.
The twin is owed 1,000, and to pay less is [OLD13](OLD13-cancel-on-the-day.md): a payer escapes a loss that has begun. Both payments are right only if the cut is not yet in force at second 3.

**Rejected.** Two rules would pass both scripts. One gives notice to a holder and none to an asker. The other gives it only for a loss that is reported by the time of the change. Each pays the twin 100.

# LEAD21: a claim that was filed early was paid the old sum for a loss after a cut

Found by a tester who followed up leads.

**How it showed.** As [OLD27](OLD27-early-claim-outlives-its-cover.md), with an amendment in place of the cancellation.

**Cause.** The same.

**Fix.** The same.

**Test.** `TestAnEarlyClaimIsNotPaidByTermsThatHaveEndedSince`.

**A clash.** The first script had an asker, and wanted the cut to hold at once for a loss that is dated by its day. OLD13 shows validators the same pages, and wants the old sum. With an asker the cut now waits, so the old sum is owed.

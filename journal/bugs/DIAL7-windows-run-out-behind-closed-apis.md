# DIAL7: the upgrade guide ran appeal windows out while every API was closed

**Found by** a tester of the operator's tools, who followed the guide from rules 3.

**How it showed.** An answer had 30 s of its window left when the APIs closed, and its report was then corrected. No node took the appeal, and the claim was paid 5,000. With its policy in quarantine, the appeal was refused after the upgrade, since the window had closed.

**Cause.** Closing the APIs, the way round OLD22, leaves the old log and its clock running. The upgrade carried windows as they stood.

**Fix.** It has two halves, since the released program cannot be changed.

- The dry run names each policy on which an answer could become final within six hours, and the guide has those quarantined before an API closes.
- The conversion starts afresh each window that no appeal has used. The record notes that in `Reopened`, and `verify` replays it, only for an answer that earlier rules accepted.

**Tests.** `TestAWindowThatRanOutBeforeAnUpgradeOpensAnew` and `TestATrialNamesThePoliciesWhoseAnswersCouldBecomeFinal`.

**Cost.** An answer that is accepted at the upgrade is final up to one window later, and a side that had let its window pass gets another. A record has four more bytes.

**What was rejected.** Giving back only the time that was lost: the old log does not show when the APIs closed.

**A limit.** If the operators skip the quarantine, as the tester's script does, the released program makes the answer final and seals it before the new one has run. Take two worlds.
In one the APIs were closed, and the payer could not appeal. In the other they were open, the payer chose not to, and the claimant has been paid on the sealed result.
Neither log has an appeal, and no file shows when a proxy was shut, so `upgrade` finds the same data in both. To open the answer again would give the second world two final answers.
With the guide's quarantine the script passes. A suspension stops every new question, a holder's and a watch's too, so none can slip in after the trial's list.

# MEM1: the wrong articles were remembered as opposing a payment

A developer followed testers' leads, and found three faults on policies that do not pay by the incident.

| how it showed | cause | fix | test |
|---|---|---|---|
| A correction from 90 hours to 50 was paid. It vanished, and the claimant's appeal got 90 | A payout's articles opposed a larger award only if the policy paid by the incident | They do so under `pays: once` too, and under `every_time` for the same prompt | `TestNoPayoutRisesBecauseItsArticleHasGone` |
| An outage ended an appeal. One of the answer's reports then moved, and the next claim was undetermined | An appeal with no count was taken for one that had lowered the award | Unless it has read something against the answer, that answer's articles stay as they were | `TestAnAppealThatLapsesTurnsNoReportAgainstItsClaim` |
| A denial on one port voided a true claim on another, where `words` read an arg | The denial lacked the second port's name, and so was taken for an apology in its place | That is inferred only from the words by which it was first sought | `TestADenialOnOneSubjectVoidsNoClaimOnAnother` |

**A wrong guess.** An upheld payout on a policy that pays by the incident was thought to mark nothing. It does, and the first test now holds that too.

**Cost.** Eight bytes an article. More claims end undetermined, and are not paid, if an article that they need has gone for good.

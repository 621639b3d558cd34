# Undetermined claims

**The problem.** Tried as a user would, two dead feeds left 5,000 claims undetermined. Nothing tied a new question to an old one, the list only grew, and a payment by hand was unknown to the policy's limit and incidents.

## A follow-up is an ordinary ask

Only the last of these was built. The others were reasoned.

| option | against it |
|---|---|
| New fields in the request and the result | A byte more on every question, and earlier SDKs read results by position |
| A new kind of request, with a list of ids | Its own batching, refusals, rations and receipts, in three SDKs |
| The client sends the old args again | JavaScript rounds long numbers, and a lying node's list would choose them |
| Args that name the old question, and the books copy the rest | A shelf row and an agenda entry for each question with no answer, for a year. No account is charged for that room |

A result may be in an archive, so the books keep the row themselves. "Too early" is common, so it gets one only on a policy with an adjuster. The kernel gained four lines, by which a question that comes with its answer is admitted unheard.

## Rules, and the abuse that each prevents

- **A follow-up is as of the first asking.** Otherwise a cancellation or a deadline during the outage denies it.
- **A retry and a ruling do not use each other up.** With one place for both, a payer could keep the adjuster out by always having a retry open.
- **A ruling keeps its question's edition,** or takes [an earlier one](bugs/U1-a-ruling-took-the-payers-edition.md), if there is a claimant. Otherwise the payer offers its own site, and wins the appeal there. A retry takes the newest, and looks back as a claimant's question does.
- **A payer's retry that meets silence can be retried.** Nobody else's "too early" can, or asking on the last day would stretch the cover. For the same reason a claimant's retry lapses after 30 days where no incident is dated.
- **An adjuster's beginning is trusted as little as an offered edition's.** One invented between two losses would make them one.

What is left: an adjuster can close a policy that pays once, and its award passes through `settle.pay` as any does. Where no incident is dated, a payer chooses the moment of its retry, and a conclusive "no" then can only be appealed.
Under `pays: once`, an award that reads the clock is worked out as of the old question, even if the payer asked that.

## A wrong guess

We took it that incidents would keep a ruling and a retry from both paying, and summed by claim only under `every_time`. Every test dated the two alike. Following the manual by hand, a ruling gave another date than the sites, and one claim was paid twice.
Now all follow-ups are summed by claim. The second incident is credited only with what it was paid, so a retry cannot use up a true loss.

## Measured

`go test ./e2e -run RetriedAndAdjusted -v -retry.policies 5000`, once, among four validators on a busy machine, one of them just restarted: listing and retrying 4,998 claims took 6.6 s.

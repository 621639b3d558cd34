# H11: the risk was spent three times a question, and without bound by asking again

**How it showed.** With a `risk` of 1e-3, one policy was asked 3,000 times, and a false award was paid. One question's three hearings had 1.95e-9 in all, for a risk of 1e-9.

**Cause.** Every fresh draw was given the whole risk.

**Fix.** A question's record holds how many came before it on its contract. `Strictness.For` gives each question, and each of its appeals, a share, and all the shares add up to less than the risk. A watch's check can pay nothing, and is not counted.

**Tests.** `TestAClaimantAsksAgainUntilAFalseAwardIsPaid`, `TestOneQuestionIsGivenItsRiskThreeTimes`, `TestAllOfAContractsDrawsShareItsRisk`, and two planted faults. The second test passes the question and its stage to `Ladders`, and no longer skips.

**Cost.** Among 400, the first sure rung has 22 seats on a contract's first question, 27 on its tenth and 32 on its thousandth, where it had 21. The hall's stories have other numbers of seats, and the same outcomes. With [V5](V5-correction-not-read-again.md) and the other fixes, `targeted` among 100 went from 15.2 seats a question to 18.2. Each question writes its contract once more. The record has a new field, and the old bars are gone, so an older export is checked by its seal alone.

**Left.** The last rung's bar is fixed, so its risk cannot be shared out. That is 1e-66 among 400, and 4e-18 among 100. In a network that is too small for its risk, each hearing has the published figure anew.

No count of one reading can mend that. Ask only that a claim be paid when every honest validator agrees, whatever the liars say. Among 16, that is 11 votes against 5. Five liars and six slips write the same votes, against
five honest ones, and no rule can tell the two apart. So under any rule, each hearing has at least this chance of paying falsely:

| validators | slips needed | least chance under any rule | under ours |
|---|---|---|---|
| 7 | 3 of 5 | 1.2e-3 | 1.2e-3 |
| 16 | 6 of 11 | 5.8e-6 | 1.1e-4 |
| 40 | 14 of 27 | 6.6e-12 | 3.1e-8 |
| 100 | 34 of 67 | 1.6e-26 | 4e-18, on the last rung |

Slips are independent, so those chances add up without bound. Raising the last bar to the least chance would only put that off, and would let the liars and a single slip stop any claim.
Raising it further would let the liars stop every claim alone. Answering a question from an earlier hearing for ever would miss corrections, and a claimant can change its arguments.
Refusing all further questions keeps the sum under the risk, but lets any asker use up a policy.

That leaves one way, which was not tried. Later questions could have to pass ever more readings in a row. It would help only if a validator's slips on one subject were independent,
and a model that reads the same pages again may well repeat its mistake. Each reading would also give liars and slips another chance to stop a true claim.

`TestASmallNetworkSharesOutAllOfItsRisk` shows it, and is expected to fail. A way around the shares by another contract is [H25](H25-shopping-for-a-draw.md).

# H11: the risk was spent three times a question, and without bound by asking again

**How it showed.** With a `risk` of 1e-3, one policy was asked 3,000 times, and a false award was paid. One question's three hearings had 1.95e-9 in all, for a risk of 1e-9.

**Cause.** Every fresh draw was given the whole risk.

**Fix.** A question's record holds how many came before it on its contract. `Strictness.For` gives each question, and each of its appeals, a share, and all the shares add up to less than the risk. A watch's check can pay nothing, and is not counted.

**Tests.** `TestAClaimantAsksAgainUntilAFalseAwardIsPaid`, `TestOneQuestionIsGivenItsRiskThreeTimes`, `TestAllOfAContractsDrawsShareItsRisk`, and two planted faults. The second test passes the question and its stage to `Ladders`, and no longer skips.

**Cost.** Among 400, the first sure rung has 22 seats on a contract's first question, 27 on its tenth and 32 on its thousandth, where it had 21. The hall's stories have other numbers of seats, and the same outcomes. With [V5](V5-correction-not-read-again.md) and the other fixes, `targeted` among 100 went from 15.2 seats a question to 18.2. Each question writes its contract once more. The record has a new field, and the old bars are gone, so an older export is checked by its seal alone.

**Left.** The last rung's bar is fixed, so its risk cannot be shared out. That is 1e-66 among 400, and 4e-18 among 100. In a network that is too small for its risk, each hearing has the published figure anew.

No fix is possible there. With a third lying, any hearing that can pay has some least chance of paying falsely: that too many honest seats slip. Only refusing all further questions would keep the sum under the risk.
`TestASmallNetworkSharesOutAllOfItsRisk` shows it, and is expected to fail. A way around the shares by another contract is [H25](H25-shopping-for-a-draw.md).

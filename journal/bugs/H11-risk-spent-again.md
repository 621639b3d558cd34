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

That is every rule's dilemma, for each question in turn. Take a claimant who asks about ever new subjects, on which nothing is owed. Slips on different subjects are independent.

- If a rule goes on paying on those votes, the chances add up without bound.
- If it stops after some number of questions, then from there on the liars alone stop every claim. The payer may ask those questions itself. To keep the default `risk`, that number is 0 among 16, and 150 among 40.
- Nor does that end it. Even a unanimous false vote has a chance, 3e-7 among 7, so in the end the rule must pay nothing at all.

More readings of one question change none of this. The assumptions make validators independent of each other, and not of themselves, and a validator does not call its model again for a page that it has read.
So a slip may come again in every reading, and ten readings then have the chance of one. Answering from an earlier hearing does not reach a new subject.

**What was tried.** That leaves putting it off, by a last bar that rises toward the number of the honest as a question's share falls. We built that for networks that reach the `risk` at first, and ran it among 50.
A third denied 3,000 true claims on one policy, and an honest seat slipped one time in 40.

| last bar | false payout, each hearing | true claims that the liars stopped |
|---|---|---|
| 30 | 3e-10 | 0 of 3,000 |
| rising to 34 | falling to 4e-15 | 966 of 3,000 |

In `targeted` among 50, four times as many targets were stopped. The sum still had no bound, and a contract that asked for less safety, or a network that grew from 40 to 50, would become far easier to stop.
It trades one false payout in three billion tries for a third of the true claims, against the same liars, so it was undone. A network of 100 keeps the default `risk` for 200 million hearings on one contract, and one of 150 for 1e17.

**Middle ways.** An independent review worked these out. They are arithmetic on the last rung among 50, and were not run in the hall.

| last bar | false payout, each hearing | true claim stopped by a third | hearings in a quarter of the default `risk` |
|---|---|---|---|
| 30 | 3.3e-10 | 0.15% | 0 |
| 31 | 2.3e-11 | 1.0% | 10 |
| 32 | 1.4e-12 | 5.3% | 176 |
| 33 | 7.8e-14 | 21% | 3,192 |
| 34 | 3.9e-15 | 58% | 64,581 |

- A bar that rises only for a repeat on one incident bounds nothing, since new subjects are free.
- Holding the sum to the published figure, in place of the `risk`, has the bar rise from the second hearing, as above.
- A bar can rise with a contract's *unpaid* hearings alone, since every try that fails is one. Liars then stop about 115 of those 3,000 true claims, where they stop 4 at a fixed bar.
  The sum is bounded only if nothing more is paid after 68,000 unpaid hearings. Whoever may ask can use those up, so the payer's would have to be counted apart from the holder's.

So the proof above is whole for a network that cannot reach the `risk` even once. From about 40 validators up it is a choice: the last way would keep promise 6, and have liars stop 7 to 380 times as many true claims among 50.

`TestASmallNetworkSharesOutAllOfItsRisk` shows it, and is expected to fail. A way around the shares by another contract is [H25](H25-shopping-for-a-draw.md).

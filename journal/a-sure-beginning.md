# A beginning that liars cannot move

**Problem.** An incident's beginning decides whether it has been paid for, and has a tolerance like any number. The result took the median's. A third of liars are most of a
sure count of 21 now and then, and then the median is theirs. Two beginnings near the edge of the template's hours could be paid as two incidents, or as one.
Among 400, with a third giving a time 5 s off, 12 of 300 results had the liars' beginning.

| option | what is wrong with it |
|---|---|
| Match incidents by the ranges of their beginnings | Nothing is paid twice, but one liar among 21 seats widens a range. A valid second claim is then denied nearly always, at settlement, where there is no appeal. |
| Match by another quantile | It trades one error for the other. So few seats cannot tell one liar from twenty. |
| Demand the very same beginning of all who agree | Honest models that differ by an hour would leave a valid claim undetermined. |
| Always call a large hearing for a payout | A count passes at 60%, and if the liars answer first they are over half of that. |
| **Hold the count open until its beginning is sure, or honest validators are seen to differ** | Chosen. The others were rejected by reasoning, and not built. |

The leader must have the median beginning. The count waits until more seats give that very beginning than liars could, by the bars of a sure count. It stops waiting once more seats differ from the
commonest beginning than liars could, since the honest then have no one beginning to defend. It only ever delays: if nothing more will come, the count passes as it stands, so no claim is lost and
`tallyhall verify` has no new rule. Texts are offered with the leader's beginning first, since the lead goes to the one that passes.

Three hundred paying claims among 400 validators, on the stage of `internal/hall`, with the bench off:

| beginnings given | seats before | after | accepted after, s (3.5 before) | results with the liars' beginning, before | after |
|---|---|---|---|---|---|
| all the same | 25 | 25 | 3.5 | | |
| 5% give another | 25 | 28 | 4.0 | | |
| 15% give another | 25 | 50 | 5.0 | | |
| two, equally often | 25 | 261 | 5.3 | | |
| five, equally often | 25 | 116 | 5.0 | | |
| a third lie | 25 | 168 | 5.5 | 12 | 0 |
| a third lie, and the honest give five | 25 | 169 | 5.4 | 12 | 0 |

**The price** is in those seats, for answers that pay and for no others. The lab's models all give one beginning, so no scenario shows it. Real ones will not, and a prompt should say which moment and which time zone it means.
Liars can cause that cost without being marked, as they already can by signing late.

**Weak.** Where honest validators differ, there is no bound at `risk`. The hearing is then larger, which makes a moved median rarer, and that is all. Where they agree, liars could also end the wait by
reaching the bar of a split, which they do about twice in ten million draws.

# Close calls decide the p99

**Problem.** The first `peak` under the ladder had a p99 of 36 s (sim, 400 validators). Four in five of the slowest were
waiting behind an *ambiguous* question: 0.5% of the traffic, but one on a busy contract holds up hundreds. Life stories
(`sim --slowest`) showed why. A ballot passes at any rung whose bar is met, and an even split meets one of the small ones by
luck about a quarter of the time, even when 399 seats have said 194 to 176. It was accepted, its audit split, and it began
again, for up to 100 s.

**Options, in the order tried.**

| rule | result |
|---|---|
| any rung may decide, and climbs are at most ninefold | 23% of ambiguous questions final; p99 36 s |
| two dissents in five give up the small rungs and call one that can show a split | 3% final, but 23 seats: hard questions and chance did it too |
| it takes four dissents, well above the network's usual share | 19.4 seats |
| the rung of 191 is used for a split, where everyone had been by a rounding slip; a wide call is let speak before the next | 17.5 seats; p99 26 s |

Giving up rungs only removes chances to pass, so the bound on liars still holds. "Usual" is measured, so a third who always
dissent do not send every ballot to 191.

**A lying leader can make a split,** by proposing a number at the edge of the tolerance. Ending such a question as
undetermined would let one liar deny a claim, and hearing it out cost 399 seats each time: `third` refused 9%. Dissents carry
the voter's own answer, so the hall can tell *near* dissent (the same award, within twice the tolerance) from far. Much near
dissent ends the round at once as `marginal`. `third` then refused none, and its wrong share over a 50 s run fell from
0.0027 to 0.0014.

**Still a trade.** Some truly ambiguous questions look near, and are tried again in vain. In one run a single one held up
1,300 others. So a retry starts at 23 seats, and on a busy contract there are two retries and not six. There, three lying
leaders in a row can end an honest claim as undetermined. (Six has since become nine: `busy-contracts.md`.)

Retries first went on for a minute. At 400 validators one such question ended after 63.5 s, past the drain of `smoke` (seed 611),
which is a broken promise. They now stop at 40 s, which leaves an honest claim four or five leaders against a forged split.

**Proposals that all fall.** That bound was for splits, and `smoke` still left a question open in 4 of 830 runs (seeds from 2001,
4 to 100 validators). Where seven validators are four to three, the smaller side's proposals all fall, and with four at two to
two, so do everyone's. No ballot splits, and twelve rounds took up to 76 s. In larger networks, four `marginal` rounds and then a
wide ballot took 62 s.

A lifetime under 60 s would end them, and with them every honest claim that meets an outage. Giving the lab's networks a lifetime
to suit the scenario's drain would only hide it. Instead, six proposals turned down and 40 s end a question, and after 20 s it gets
two `marginal` rounds and not four. We took the price to be that six lying leaders in a row can end an honest claim. [It was far higher](third-review.md),
and now more leaders must have fallen than could be lying.

In 936 runs of `smoke` since, and 17 of each other scenario at 4 to 16 validators, nothing was left open. The last question
ended at most 45 s after the arrivals did in `smoke`, and 50 s in the others. That is evidence and no bound: a question may
still live 100 s, so a long enough outage can outlast a drain of 60.

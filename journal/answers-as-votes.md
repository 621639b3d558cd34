# Answers as votes, with draws that nobody chooses

**Problem.** The first design protected payouts and nothing else. A third of the validators could stop seven chosen valid claims in
ten, and an insurer who tried keys could buy a final "no" for all of them ([the runs](attacks-on-the-first-design.md)). Two things made
that possible. A seat voted yes or no on one leader's proposal, so a lying leader cost a round. And a committee was drawn from the
newest seal, which was already known, so whoever asked or ended a round could choose it.

## The two designs, side by side

Both run in the same simulator, on the same scenarios. The loser is commit 7d4b82c, and it was removed by "hall, steering: the hall
is only a frame around the books, the kernel, and steering that asks for moves". All are single runs at 400 validators.

| | yes or no on a proposal | answers as votes |
|---|---|---|
| chosen claims stopped by a third | 72% (by spoiling), 100% (by trying keys) | see `targeted` in [final-runs](final-runs.md): under 2%, where the limit is 3% |
| `outage`, clear claims undetermined | 17.4% | none, or a few in 100,000 |
| `book`, pages a question | 21.4 | 6.4 |
| `peak` with 0.75 s to the log, p50 / p99 | 11.8 / 20.0 s | 12.7 / 22.9 s |
| the same, seats and pages a question | 16.4 and 43.3 | 16.9 and 43.5 |

**We chose answers, and they are slower.** No tuning of the old rules could keep promise 7, so the 14% at p99 is its price.
On real machines the price proved higher: [400 validators did not hold the peak](short-of-processors.md).

## Our wrong guess: the step is not won back

The plan said that waiting for the calling block's seal costs one step, and that not waiting for the leader wins it back. It does not.
The old committee read while the leader did, and the slowest of five readings took longer than the leader's reading and its step
together. So the leader's step had been free. The seal's step is now paid by the first answer, and again by each appeal.

A claim that pays also pays for a second call before its window opens, where the old audit ran inside the window. That is why the
p99 of acceptance went from 10.2 to 12.7 s.

## Choices within it

**The commitment carries the vote.** An old vote was one of three values, so a validator that had lost its disk could find its own by
trying them. An answer cannot be guessed. We could have kept votes on disk, at the price of a sync before each commitment, or let a
restart lose them. A restart of every node would then leave each open hearing with dead seats for good. Instead the commitment holds
the answer, enciphered under a salt that comes from the validator's keys, and the reveal is only the salt. The answer crosses the
log once either way. Padding to a power of two hides most of its length.

**One rule for every bar.** The old ladder had whole rungs, half rungs, an extra rung and a wider first rung, each with its own rule,
in 513 lines. Now each rung forgives a few more seats than the last, with the fewest seats that its share of the risk allows. It gives
nearly the same small rungs (5 of 5, 7 of 8, 9 of 11), a slightly cheaper sure count (21 of 21 for 23 of 23), and the same risk:
1.2% and 6.5e-10. It uses floating point, with every product rounded, and a test holds it to a second method.

**Text is weighed after the count, and not beside it.** The plan had the leader publish its text first. We let the rest of the answer
pass, and then put the text to the same draw. That costs a step on one template in four, but the leader is then known to be present
and right about the rest. A second hearing offers seven texts at once, so lying leaders cost two hearings at most and not seven.

**Silence in an appeal counts for the answer that stands.** The other way to say "only reports overturn a report" was a list of cases.

**Reading again has stricter bars.** Each repeat on the same draw is another chance for honest slips to help the liars. With bars a
thousand times stricter, all eleven repeats add about 1% to the risk, and the first hearing's bars need not move.

## Thought of, and not built

- **Drawing an appeal from the seal of the block that opened its window,** as the first design did. Nobody can choose that draw
  either, and it would take two steps off the slowest waits, about 1.5 s by arithmetic. But with a window of days, the 21 seats that
  could overturn a payout would be known for days, and could be bribed. Using it only for short windows would be a second rule.
- **A hint, beside the commitment, that the answer pays,** so that the sure count's seats could be called a step earlier. It would tell a
  lazy seat the answer to any question of yes or no.

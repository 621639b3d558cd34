# An upgrade replays each policy's results into its ledger

**The problem.** Rules 4 and earlier kept a tally for each incident. Rules 5 keep a set of losses, and [one sum](one-sum.md). An upgrade must give each policy its set, pay nothing twice, and change no result.

## The options

| option | what it gave |
|---|---|
| Convert the stored tallies | In a trial on the old books, it carried a wrong sum in 17 of 1,000 crowded lives, and overpaid in 12. A tally has forgotten the claims that added nothing to it. |
| Replay the results twice, so that a later part finds a first part that was claimed after it | It overpaid in 19 of 2,000 lives. |
| Replay the vote records, which have each seat's rulings | Not built. Records are dropped after a time, and results are kept for good. |
| **Replay the sealed results once, in their order** | Chosen. In that trial, 22 of 2,000 ordinary lives had been paid more than is now owed, and 33 less. |

## What a result does not say

A result has its answer, its award, the version that applied, its args and when it was asked. Three things must be worked out.

- **Its edition** is the one that its args name, or else the newest when it was asked.
- **Its worth under other versions** is what those award its answer, and never more than the award that validators agreed on. A claim that is made again can bring more.
- **When its loss was first seen reported,** which cuts off the end of a span that was still running, is taken to be when it was asked.

`TestHindsightOfAnUpgrade` plays a random life on the real books, and gives new books only its results. Those must owe exactly what was paid, and pay nothing more when every loss is claimed again.

| the replay | lives that broke that |
|---|---|
| valued a result only under its own version and those of its span | 11 of 900 |
| also as a later part under earlier terms, and cut its span when it became final | 3 of 4,500 |
| the same, but cut its span when it was asked | 0 of 4,500 |

Our wrong guess was that the later cut would be the safer one, since a wider span is owed less. With a window of 30 hours the span then reached past a move, and one life was paid 300 more than before.

## A paid loss must stay in the ledger

A surplus is forgiven by the first loss after the upgrade. If the replay had dropped a loss that was paid, that loss could then be claimed and paid again.
So a paid result that today's rules would not count is entered for the part of its span that its version covers. If it cannot be read at all, its policy needs a move.
Arrears count as money paid, since earlier upgrades told the payer to settle them.

**What it leaves.** A stored template whose `settle.pay` rations by its state takes all that the replay finds as already given. If the new hours clause would have awarded such a policy more for its old losses, it does not get that.

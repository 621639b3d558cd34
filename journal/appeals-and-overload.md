# Floods of appeals, and more work than the models can do

**Problem.** `appeals` has a fifth of outcomes appealed, half of those again, and very uneven policies. On the busiest
contract everyone waits for the slowest dispute ahead. Plain gives p50 31.9 s and p99 86.6 s (sim, 400 validators), though
its models are far from full. So the trouble is not capacity, as we had expected, but how long one hearing can take.

**What shortens a hearing.**

- It decides on the reveal that settles it, and calls more seats for a silent one. Plain waits 8 s for each.
- Its seats are fixed by the seal of the block that opened the window, which has usually arrived before the appeal. The
  design used the seal of the appeal's own block, a step later. The appellant can now see the seats before it files; but
  liars may appeal everything anyway, so the odds for each outcome are the same.
- On a contract where others are waiting, a ballot is sized with more caution, and a divided one asks everyone at once.
- An appeal filed during a hearing joins it.

Together: p50 21.2 s, p99 30.1 s, at 20.5 seats for plain's 10.7. These were not measured one by one.

**Considered, not built.** Since the seats are known when the window opens, they could read before any appeal comes. That
might save 2 s on a busy contract, but would add 11 seats' work to each of its questions, and at peak there is none to spare.
We built it later, and it gained nothing (`busy-contracts.md`).

**Sharing the model.** Committees, audits and appeals hold 4, 4 and 2 tenths of a validator's slots while all have work, and
lend what is idle. Within a class applications share equally, and then the oldest question goes first, with a head start
for those holding up others. Fetches in flight are shared equally among applications too. A site that hangs keeps its turn
for 5 s, so equal turns alone would still make a newcomer wait that long: one application may hold only four times what is left free.

**Refusing.** Seats are drawn evenly, so a validator's own queue is a fair sample, and it needs no word from others to
refuse. It refuses only the applications that fill that queue. How long a queue, in calls' latencies:

| limit | `peak` refused | `peak` at 200 with a tenth down for 55 s | `overload`: refused, p99 of those taken |
|---|---|---|---|
| 2 | 0.002% | | 50%, 33 s |
| 3 | 0 | 0.5% refused | 49%, 37 s |
| **6** | 0 | none refused, p99 27 s | 44%, 44 s (at 200 validators) |

On real machines that loss still ended in refusals (`bottlenecks.md`, step 7). A refusal is the worst wait of all, so the slack is worth 10 s under real overload. Lying nodes refuse nothing, so the hall
also refuses when over a third say that they are swamped (`swarm.md`).

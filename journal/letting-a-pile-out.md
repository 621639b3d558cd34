# Letting a pile out

## The problem

Questions are paid for as they are asked, and any number can then wait on disk. A limit for each block was meant to keep them from all going on at once. It bounded nothing, because the log does not wait for the hall ([BRIM1](bugs/BRIM1-one-appeal-stops-every-node.md)).

The cure had to leave ordinary load alone. One policy can take 14,000 questions a second, which is more than any rate at which a pile could safely be added to other work.

## The options

Only the last was built. The others were rejected by reasoning.

| option | why not |
|---|---|
| A smaller limit for each block | Blocks take from 0.1 s to over a second. A limit that suits a quick log throttles the peak on a slow one. |
| Charge settling to each payer's ration | Ten payers would have ten times the rate, as after an upgrade. |
| Let an answer that is on time go free, and throttle the overdue | An upgrade's windows all end on time, in one block. And a policy that is asked faster than the throttle allows would never catch up after one appeal. |
| One throttle for all, with turns by owner. Each new answer pays for one settlement on top. | Chosen. It bounds how fast a pile shrinks, and steady load pays its own way. |

The throttle is the one that the agenda already had, moved to a package of its own: 70% of the hall's clock, and only a few blocks' work ahead of the seals. At 120 µs a question, that is 5,800 a second. The tester's five million took 54 µs each, so a pile should use about a third of the hall.

Waking has a throttle apart from settling. A parked ticket cannot be divided, so it can run its throttle into debt, and that must not delay anyone's final answers. Tickets used to be of any size. They now hold 120 ms of work.

Turns needed the timers on the shelf to be kept by owner. Otherwise a million dockets that an upgrade made due would all stand before a neighbour's. The state keeps each owner's first key, so no block walks over deleted rows.

Reviews that go with the head's used to fit in one block, up to 4,096. Under the throttle only a few hundred do, and each batch would have added a window to the wait of the rest. The docket now remembers how far it has got.

## A wrong guess

We supposed that a fixed amount of work ahead of the seals would suit slow validators too. In the first run on real processes the machine was overloaded, and each validator had 0.3 of a core. A question took about 1 ms, or eight times its price.
The 0.4 s that may be ahead of the seals was then over 3 s. Nodes were up to 46 blocks behind the log, and they refuse clients at 12.

So the room now shrinks by a quarter in each block whose seal is late, and grows back by 1/128 in each other block. `TestSlowValidatorsKeepUpWithTheLogWhileAPileIsLetOut` plays such validators. The agenda does not use this, because its limits were tuned on large runs that we could not repeat.

With that, on the same overloaded machine, BRIM1's script passed with 43,000 claims. With about 280,000, the node that was furthest on was at most 11 blocks behind the log in samples of the last three minutes, and others were up to 34 further back.
But the pile shrank by only about 600 a second, so the script ran out of time. Neither run says what a machine with cores to spare does.

## Five million claims

The question for a large machine was whether another application notices the release. Four validators ran f583b57f on one machine of 32 cores. One application piled claims up behind an appeal, and another asked 20 claims a second with no retries. Each size is one run.

| | 260,000 claims | 5,016,500 claims |
|---|---|---|
| The release took | 46 s | 881 s |
| The other's claims that got 503 | 0 of 922 | 0 of 17,625 |
| Its p99 until acknowledged, before and during | 0.32 s, 0.36 s | 0.32 s, **0.84 s** |
| Its p99 until accepted | 8.4 s, 1.0 s | 1.0 s, 1.8 s |
| Its p99 until final | 13.4 s, 6.0 s | 6.0 s, 6.7 s |
| Checkpoints at each node during the release | 0 | 29 |
| The most memory of any node | 2.3 GB | 3.3 GB |

Before the fix, every node refused everyone for 4.5 minutes at the larger size. The aim was a p99 that at most doubles. The wait for a final result meets that, and the wait for an acknowledgement does not.
We have not found why. A cache of 6 GB was deleted from the same disk during that release, which may have added to it. In the smaller run, other tests were still running when its first figures were taken.

## What is left

- With five million claims being let out, the slowest acknowledgements of other applications take 2.6 times as long.
- A tester read two more weaknesses, and did not run them. Tickets of one question pass the throttle for waking, and still run it into debt. And when one owner's costly work overshoots, every owner waits for that.
- The first burst is not adapted. Validators that take eight times the price fall about 3 s behind once, as a release begins.
- A long window that ends after its load has stopped gets 5,800 a second, even if more were asked.
- An owner's dockets go in the order of their timers. So its fresh claims wait behind a million of its own policies that are already due.

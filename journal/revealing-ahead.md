# A seat reveals without waiting for its hall

## The problem

Each wave of seats takes two trips through the log: commitments, and then reveals. The slowest 1% of claims go through three or four waves.
A seat learned that commitments had closed from its own hall. Among 400 real validators the middle hall was 0.16 s behind the log, and a tenth were [over 1.2 s behind](where-the-time-goes.md).
A count waits for the slowest of its five seats, or of its thirty, so it usually met one of those.

The plan had been to send commitments straight to the other seats. That takes about 340 messages a question, which would triple the packets, and the log would no longer show the order of commitments and reveals.

## What each way could gain

We gave each way its best case in `sim`, with no cost in processors or packets. These are p99 waits in seconds, one run each, of half of `peak` among 100, on seed 1.
*Busy hosts* is `--loop stolen=0.09,apply=100ms`. *Regions* is `--loop far=240ms`, with proposers that wait for responses, and then with `wait=0`. Allow half a second for chance.

| a seat reveals | busy hosts | regions | regions, with no wait |
|---|---|---|---|
| when its hall has closed the commitments | 23.6 | 29.5 | 20.8 |
| **when the block that closes them is decided** | **20.2** | **27.1** | **20.3** |
| when that block is proposed | 20.6 | 26.9 | 19.2 |
| with its commitment, if the hearing already has open votes | 24.5 | 28.7 | |
| with its commitment, always. This hides nothing, and is only a bound | 21.0 | 25.1 | |

**Our wrong guess** was that the trip was the cost, and that seats should therefore read commitments from the next proposer's stream. In one place, the cost is the hall's lag: to drop the whole trip gains no more than to drop the lag.
A stream shows most commitments only a moment before their proposal, since they leave with the responses to the last block. So it could gain no more than the proposal does, and we did not build it.

## The choice

Each call now tells a hearing's open seats when their commitments will be closed: which seats there are, and which rungs would do. A **lookout** reads each decided block ahead of the hall, counts the commitments of its own hearings, and has the judge reveal once a rung is covered.
It also works out whether the seat will be asked for its passage or its text.

**No rule changed.** The kernel closes commitments as before, and takes a reveal only in a later block. So certificates and `verify` are as they were, and no bar is touched.
If the forecast was too late, the seat waits for its hall. If it was too early, the kernel ignores the reveal, and the seat sends it again.

It costs a node two passes over each block's commitments, with one look in a table for each, and no signature: the blocks have been inspected already.
An early reveal travels in a batch that the validator would send anyway, or [in place of one](stages-of-a-block.md). A node now inspects up to twelve blocks ahead of its hall, where it was two.

## What it gains

The table above promised more than the finished work gives, since its seed was a bad one for the old code, and steering has improved since. These are the same runs with `lookout=false`, and then with the lookout. Each cell has one pair for each seed.

| | p99 wait, s | median wait, s |
|---|---|---|
| busy hosts | 19.4 to 18.8; 20.6 to 19.4; 19.4 to 18.7 | 11.4 to 10.9; 11.6 to 11.2; 11.3 to 10.8 |
| the usual hosts | 16.4 to 16.2; 16.8 to 16.5 | 10.1 to 9.9; 10.2 to 10.0 |
| regions, with no wait | 20.4 to 20.4; 20.6 to 20.0 | 12.3 to 12.3; 12.3 to 12.2 |
| among 400, at a quarter of the rate | 14.7 to 14.5; 14.7 to 14.5 | 9.3 to 9.2; 9.2 to 9.2 |

So it gains what the halls' lag had cost, and no more: about a second on busy machines, and little on idle ones. **A wave still takes two trips.**
The simulator's lookouts read a block the moment that it is decided, which flatters a slow machine. We have not measured it by itself on real validators.

The first forecast was made once, at a seat's own call, and a fifth of the reveals still waited for their halls. Most were of seats that a hint had called, which steering closes by the ordinary bars until the first votes are in.
With those bars, and a new forecast at each call, a tenth wait, and one reveal in fifty is sent twice. Those are mostly in hearings where a seat has gone away since it committed.

## What a liar can do

| a liar | what happens |
|---|---|
| reveals early, to shut honest commitments out | The kernel ignores the reveal, and no lookout counts another's. A late commitment counts as it always did. |
| commits to anything at once, to cover a rung sooner | That has always closed the commitments, in the same block. |
| waits, and copies the first vote that it sees | It sees one only after a rung is covered without it. That was so before, since a seat with a quick hall revealed on the same block. It is overdue if it was needed for that rung. |
| proposes a block that is never decided | No lookout reads it. |
| censors an early reveal | The outbox sends it again, like any other. |

A restarted node has no forecasts, and waits for its hall.

The forecast can be early in two ways. Steering may stop counting on a commitment, since its seat has gone away or it is outsized. Or an earlier wave's votes may turn out divided, and those are public by then.
In the first case a bar's worth of commitments is on the log all the same, and the hall would have closed them had that seat behaved as usual. So neither shows a copier more than a usual hearing does.

The lab's tactic `rush` has lazy liars commit and reveal at once, while their friends copy any salt that reaches the log. With three in ten doing so and nobody paused, no honest salt was on the log before its hearing's first closing, and a test holds that.
On two seeds among 100, 25 and 8 of the 30 were benched at the end without lookouts, and 29 and 20 with them.
`third`, `cheaters`, `stealth`, `targeted`, `wronged` and `withhold` kept their limits on a new seed each, for 40 s among 100.

## Not kept: revealing on a proposal

Where proposers do not wait for responses, a reveal that leaves when a block is decided misses the next one. One that left when two thirds had prevoted the block would catch it, and gain about a second more in regions.
But such a block may still be dropped. A lying proposer can put a friend's junk commitment in it, so that five of five seem to have committed, and let its round fail. The friend then commits to a copied vote, and is never overdue.
That needs two lying proposers in a row, and saves the friend only a reading. But a copier must gain nothing, and nothing can take back a salt that has left.

To let later waves reveal with their commitments shows a copier little that the first wave has not. It gained under a second in regions and nothing in one place, and needs a new rule in the kernel and in `verify`.

Seats that a hint will call could also begin to read on the decided block, since the draw is known. That would save them their halls' lag, but they must fetch again after the call: about six more fetches a question, on machines that are short of processors. That is reasoned, and was not built.

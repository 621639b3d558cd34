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

A call now tells its seats when their commitments will be closed: which seats there are, and which rungs would do. A **lookout** reads each decided block ahead of the hall, counts the commitments of its own hearings, and has the judge reveal once a rung is covered.
It also works out whether the seat will be asked for its passage or its text.

**No rule changed.** The kernel closes commitments as before, and takes a reveal only in a later block. So certificates and `verify` are as they were, and no bar is touched.
If the forecast was too late, the seat waits for its hall. If it was too early, the kernel ignores the reveal, and the seat sends it again.

It costs a node two passes over each block's commitments, with one look in a table for each, and no signature: the blocks have been inspected already.
An early reveal travels with the validator's next batch, so it adds no packet. A node now inspects up to twelve blocks ahead of its hall, where it was two.

## What a liar can do

| a liar | what happens |
|---|---|
| reveals early, to shut honest commitments out | The kernel ignores the reveal, and no lookout counts another's. A late commitment counts as it always did. |
| commits to anything at once, to cover a rung sooner | That has always closed the commitments, in the same block. |
| waits, and copies the first vote that it sees | It sees one only after a rung is covered without it. That was so before, since a seat with a quick hall revealed on the same block. It is overdue if it was needed for that rung. |
| proposes a block that is never decided | No lookout reads it. |
| censors an early reveal | The outbox sends it again, like any other. |

A restarted node has no forecasts, and waits for its hall.

The forecast can be early in two ways. A seat that has committed may have gone away, so that steering no longer counts on it. Or an earlier wave's votes may turn out divided, and those are public by then.
In the first case liars could have had the commitments closed just by staying. So neither shows a copier anything that it could not have had.

## Not kept: revealing on a proposal

Where proposers do not wait for responses, a reveal that leaves when a block is decided misses the next one. One that left when two thirds had prevoted the block would catch it, and gain about a second more in regions.
But such a block may still be dropped. A lying proposer can put a friend's junk commitment in it, so that five of five seem to have committed, and let its round fail. The friend then commits to a copied vote, and is never overdue.
That needs two lying proposers in a row, and saves the friend only a reading. But a copier must gain nothing, and nothing can take back a salt that has left.

To let later waves reveal with their commitments shows a copier little that the first wave has not. It gained under a second in regions and nothing in one place, and needs a new rule in the kernel and in `verify`.

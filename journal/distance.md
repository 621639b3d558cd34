# Distance: is 62 s the code or the machines?

With 80 ms between all 400 validators, `peak` gave a p99 of 41.4 s at `c24e178` and 62.4 s at `317a3cd`, on busier hosts
([bottlenecks](bottlenecks.md), steps 8 and 14). We could not afford both on the same machines. We guessed that the answers to one block
missed the next proposal, because a proposer waits at most 100 ms for them, and that a longer wait would cure it.

## A rig on one machine

Commit `87663d9` makes 40 validators keep time as 400 distant ones would. Offers take 40 ms to cross a link, and gossip 80, since among 400
it needs twice the hops. Applying a block takes 25 µs more for each record, and timers that follow the network's size see 400. It showed what
the real run had: blocks of about 1 s, and a step that goes from one block to two once applying takes about 200 ms.

```sh
FAR_HOP=40ms FAR_PER_RECORD=25us FAR_WAIT=0.5 tallyhall bench --scenario scenarios/peak.yaml --validators 40 --seed 5501
```

These ran in turn on an otherwise idle machine of 32 cores, with the rig put on each commit. None refused a question, broke a promise or paid a cheater.

| p99, with seeds 5501, 5502 and 5503 | | | |
|---|---|---|---|
| `c24e178` | 32.1 s | 31.1 s | 31.3 s |
| `115dbc8` | 31.7 s | 32.3 s | 31.0 s |
| the same, and a proposer may wait for half of the time that votes take | 30.7 s | 31.4 s | 30.3 s |

## What it says

- **No regression shows.** Where records cost the same to apply, old and new code take the same time. The rig cannot show whether they do
  cost the same, nor anything that needs 400 real peers. Without delay, the new code had applied blocks faster ([node-cpu](node-cpu.md)).
- **Slow machines are enough to explain it.** In one run at 50 µs, on a machine that was busy with other work, blocks took 0.5 to 1.1 s to
  apply, a step took 3 s, and the p99 was 50 s. A longer block holds more records, which take longer to apply, so distance multiplies every slowness.
- **Our guess was mostly wrong.** The longer wait gained 0.7 to 1.0 s, or 3%. In the runs at 50 µs it lost: 53 s with half the time of the votes,
  and 58 s with all of it, though those single runs were noisy. It lengthens every block to save some a second one, and liars who answer late
  could make every proposer wait in full. We removed it, with the rig, in `cc6a4c9`.

So the target of 45 s stays missed, as last measured. What would help is fewer trips through the log: [votes inside the committee](votes-on-the-log.md),
or committing to readings while the leader proposes.

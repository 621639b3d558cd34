# Checking a run that is too large to gather

This tells of the first design. The checker now works out each record's draws and counts with the same `Verify` as `tallyhall verify`,
and keeps code of its own for the bars, for promises 7 to 9, and for payments.

**The problem.** A full `peak` run has 270,000 questions. In `smoke`, one question left 1.5 kB of history, before its
vote record, so `peak` would leave some 400 MB of history alone, on 50 machines. The merged files may take 50 MB.

## Extremes, not a search

A general linearizability checker such as porcupine needs the whole history in one place, and searches it. We did not
try one, because a status is a register that only grows: it went backward exactly if some request that showed a stage
was sent after some reply that showed a later one. So the checker keeps, for each stage, the first reply and the last
request. They can be gathered in any order, and the two that conflict are the smallest evidence there is.

The same holds along a contract. Sorted by position, each outcome need only be held against the one ahead of it that was
last seen open.

Measured with `go test ./internal/lab/check -bench Question`: 38 µs for a question with 5 events and 39 votes, on a
machine that was busy with other work. Records are checked outside the lock, so that part runs on all cores.

## Shard by question

Every request about one question comes from one machine. That puts promises 1 and 2, and the status half of 3, on one
monotonic clock with no allowance at all. Sharding by contract would do the same for the order on a contract, but the
busiest contract has 5% of the traffic, where a fiftieth of the machines should have 2%. So only that order crosses
machines, with a stated allowance, and it is checked by height as well.

A part was 72 kB for 653 questions and 564 kB for 6,055, or 110 and 93 bytes each. At that rate `peak` would be 30 MB.

## Whose word counts

Dropping all that a deceiver said would hide the one failure that matters, a client that believed it. Keeping all of it
would blame the network for every "pending" that a liar makes up. So an acknowledgement or a result counts if the client
believed it, whoever sent it; a status without a proof counts only from nodes that do not deceive.

## The ladder in a record is the hall's own claim

Recounting against it alone would pass a hall that computed its bars wrongly. The checker therefore has floors of its
own: 60%, the honest share of promise 4, and for audits the chance of a false pass, in floating point where the hall
uses integers. Payouts are replayed from Go restatements of the four examples, and not by their CEL.

A wrong guess: that an early acceptance could be recounted on the first five seats, or on the ladder's first rung. Under
`accept-early`, `worst` at 60 validators gave violations both ways (121 the second way), because a divided ballot drops
its narrow rungs from its record. The checker had a weaker test for those rules alone, and it went when they did
(`when-to-accept.md`). Every acceptance now needs a passed committee.

## Comparing nodes

Sealed roots would show that the halls agreed, but not that each node still holds and serves every result, which is what
a wipe or a rollback puts at risk. So each honest node's history is read through its API and digested, with a mark every
512 results to locate a difference.

## Machines that lose power

A shard kept its clients' history in memory, so cutting its power cut out the evidence: an acknowledgement that nobody
remembers cannot be found lost. Syncing each exchange before acting on it would have kept that, but the questions due
during the outage would go unsent, which flatters the network. So the machines to be cut carry no clients (`--bare`), and the
rest send everything. What such a machine alone knows is small, and is synced twice a second: meters, the world's counts,
and any validator that stopped by itself, which a later loss of power would otherwise hide.

Rehearsed on loopback with 15 validators in 5 shards, one killed with SIGKILL from 15 to 36 s: its three validators caught up
in 1.7 to 1.9 s. That keeps the page cache, so it tests the lab, and not the validators' syncing.

**Ending sooner.** At full size 99.98% of the questions have ended by 136 s, and the last at 185 s; only then did each shard
begin to read 270,000 results from each of its nodes. It now reads them in that gap, and only the last few afterwards, and
writes its part before the last meeting instead of after. In the rehearsal the part was on disk 1 s after the last question.
Before the start there was little to gain: founding a shard of the 400 takes under a second, and the rest is the network
forming, which a shard now times.

## Not checked

- That seats are the ones that the seal drew. That would need the draw's code a second time.
- The 0.02 risk of ordinary ballots.
- The truth of a record against the log's own bytes. Honest nodes are compared by each record's digest.

# What a block costs under hearings

Every node applies every question, about 2,500 a second at the peak, and has two cores and 2.5 GB for all of its work. After the protocol was
rebuilt, `BenchmarkReplicaAtPeak` reported 15 cores and 530 ms of deciding a block, against 0.78 cores and 49 ms at `7d4b82c`. This page has the
bottlenecks outside the kernel and steering, in the order found.

The benchmark has one real replica follow 20 s of a signed log of 400 validators. Run it twice: the first time makes the log.

    go test ./internal/lab/sim -run - -bench ReplicaAtPeak -benchtime 1x -cpu 4 -log FILE -replayprofile FILE -replayheap FILE

All times are from a shared machine of 32 cores with a load of 40 to 290, so only runs made side by side can be compared. Bytes do not depend
on load. A replay stops if a root differs from the one that was signed, so it also shows that a change has altered no result.

## 1. The benchmark itself

We took the 15 cores, of which 70% was garbage collection, for a node with too large a heap, and set out to shrink answers and cases. That was wrong.
The process that had made the log still held gigabytes of it, far above a node's soft limit of 1,500 MB. Replaying the same code in a
fresh process took **1.53 cores and 224 ms**, with a live heap of 286 MB. The benchmark now stops once it has made the log, and reports the live heap
and the bytes allocated. The limits in `node/heap` stay as they were: collection is about a tenth of the work.

## 2. Votes unpacked, and awards worked out, again and again

A vote was unpacked when it was revealed, for each question that it answered, and whenever steering weighed a move. Each ruling ran the award's CEL.
We put a memo of fixed size in front of both, which gave 1.45 cores and 206 ms.

The award's memo stays. Its key is just the fields of the answer, the params and the args that the expression reads, so votes that differ only
in when the incident began share an entry. An award that reads the time of asking is not remembered. It saves less than we hoped, since
policies have many thresholds and payouts: over half of an award's time is still in evaluating it.

The memo of votes was removed by "contract: unpacked votes are not remembered, since a hearing keeps its own, and a hostile one could be large".
Hearings had begun to keep their own answers by then. And by arithmetic, 63 bytes that list objects with default fields can unpack into over 30 kB,
so a liar with a template of its own could have filled the memo with a gigabyte. Without it the replay takes the same 1.36 cores.

## 3. A contract looked up and decoded six times a question

That was when it was asked, placed, noticed, settled, bound and sealed, and took 1.6 s of the 20. The books now keep a decoded copy of the last
32,000 to 64,000 small contracts that were asked about (`accounts/policy_recent.go`), and those who only read one do not copy it. That left 0.4 s, and costs
about 30 MB. Writing a contract, twice a question, still goes through the B-tree.

## 4. Allocations

The store's batch doubled its way up in every block, which was 720 MB over a whole replay. It is now sized once and used again, as are the buffers for
results and contracts. An answer's texts share one allocation. An answer with no unchecked field is not parsed again to be reworded. Each source's
address was parsed three times a question, and its site is now remembered by its host. A fuzz test holds that to the plain way, and found
at once that the empty address matched an empty slot.

Sections 3 and 4, and the finer key for awards, were measured together on one log, three times side by side with the code before them. The last
pair, at the lowest load, is of the code as it was left. Compactions took from 0.9 to 2.2 s in different runs, so the gain in cores is within the noise.

| | before | after |
|---|---|---|
| cores | 1.43 | 1.36 |
| deciding, ms a block | 194 | 178 |
| on to the root, and storing | 19 + 11 | 13 + 9 |
| allocated, MB a second | 174 | 135 |
| live heap, MB | 319 | 351 |

## 5. A whole validator

`tallyhall-lab bench --scenario scenarios/peak.yaml --validators 16` gave 0.32 cores and at most 621 MB a validator before sections 3 and 4, and `7d4b82c` gave
0.29 cores and 387 MB. The machine was over 90% busy in both. Two later pairs of runs, side by side and on the stock log, met loads of 287 and 240, and
both versions missed their limits on waits. In the last, the machine's disk also filled, which stopped 13 of the new version's validators and left 125 questions
unfinished. Those runs gave 0.24 and 0.27 cores against 0.16, and 1,056 and 978 MB against 762 and 633. They say little, except that a validator
now costs more than it did. The final code has not been measured on a quiet machine.

In a profile of one validator, reading pages was 21%, applying blocks 14%, model calls 8% and the API 8%. Copying an open question for a reader
was under 2%, so we left that. Two patterns that were run over every short page, and the forms of a date, are now tried only where they can match.

## 6. Looking at hearings, and several cores

Steering looked at a hearing in every block that brought it a vote, which is about a dozen times. It now tells the kernel how many more commitments or reveals
could call for a move, and is not woken by fewer. We then tried two ways to use the machine better. Each pair was run side by side on one log.

| change | deciding, ms a block | cores | |
|---|---|---|---|
| fewer looks | 187 to 176 | 1.35 to 1.23 | kept |
| huge pages for the heap | the same | 7% fewer | not committed, since deciding is what falls behind |
| votes taken and hearings counted on several cores, with terms parsed once | 191 to 156 | 1.21 to 1.28 | on a busy machine it took 214 ms |

The last was added by "hall: take a block's votes, and count its hearings, on several cores; parse a policy's terms once", and removed by "hall: votes are taken on one core again,
since several cost more in all, and were slower on a busy machine". The validators that fall behind are those with no idle core, so it would have helped only those that needed no help.
The parsed terms stayed.

## What is left

A block still costs nearly twice the cores, and over three times the deciding, that we recorded under the old rules. No function has much of it: the time goes in waiting for memory. Of
14.3 s in the hall, steering and the counts and verdicts that it calls for took 7.7, taking votes 3.0, and taking requests 1.9.

**Not done: parsing an ask while its block is voted on.** It would take about a twelfth off the deciding, by the profile, but nothing off the total, and the
ask's budget would have to be foreseen. **Not done: lazy JSON.** An answer's JSON has to be measured to know whether the answer is too large.

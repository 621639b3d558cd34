# Sums in turns

**A claim whose sum is dear stays accepted, while its ledger works that out over many blocks.** No sum changes, nobody is refused, and only that claim's payer is held up. [POLICIES.md](../docs/POLICIES.md#the-cost-of-a-ledger) has the rule.

## The problem

A payer can be its own policy's holder, and invent any number of losses. We may neither refuse a holder nor leave a final finding out. With 20,300 losses, one claim was priced at 0.93 s of every validator's time, and the next at 2.7 s: [ONESUM4](bugs/ONESUM4-a-payer-is-its-own-holder.md).

## There is no cheap exact sum

We looked first for a way to make one more loss cheap, whatever the ledger holds. Even with one version and no limit, the sum is the heaviest set of intervals that do not overlap.
[Gawrychowski and Pokorski](https://drops.dagstuhl.de/entities/document/10.4230/LIPIcs.ICALP.2022.67) show that to keep it up to date takes almost linear time for each change, if a standard conjecture holds. We read only their abstract. Their intervals can also be deleted, and ours only by a better one, so that is a strong hint and no proof.
A limit and a renewal make it worse. These were reasoned about, and not built.

| idea | why it fails |
|---|---|
| Pass over the losses that are far from a renewal, in one step for each run | The bug's test would pass. But the run at the renewal costs the square of its length by itself, and a holder can enter 2,000 losses in four days |
| Work forward to the renewal, and backward from the end | That is linear if a run crosses one renewal. A period that is crossed at both ends, and whose limit binds, still needs each pair of choices |
| Keep only the best few choices | The sum would then depend on the order of the claims, and could fall as a loss is added |
| Refuse a holder that has itself entered many losses, once the ledger is too dear | A payer fills the ledger to its own bound. One honest vague loss then joins it all, and the honest holder is refused |
| Charge the work to the holder's own ration | The losses are cheap until the last claim joins them, so that claim has no bound. It would also slow an honest holder whose payer has filled the ledger |

## How the work is divided

| way | why not, or why |
|---|---|
| Work beside the log, and make the claim final after a delay for its price | The price is known only afterward. The hall would need threads, and would stall on a node that is slower than the price. Not built |
| Store the work in progress in the state | A claim makes up to a pass for each version, from five places. Each would become a stored state machine, and the rule would no longer be readable. Not built |
| **Run the same code as a coroutine, and store only its count of steps** | Chosen. Steps are counted by rule, so every node pauses at the same place. A node that is restored does the steps so far again, which costs it that time once |

A claim first tries at once, and gives up after 3 ms by its price. So an ordinary claim never starts a coroutine. We chose 3 ms because it covers the longest run that an owner's own questions can make under one version.
A larger allowance would let a payer fill the hall's time with many policies that are each just under it.

**Each owner has one line.** Only its first claim has turns, so a payer gains no time by having many heavy policies, and a node holds one ledger for it at most. The price is that a payer can delay a dear claim on one policy with dear claims on its others. The line is in order of arrival, so that wait has an end.
A claim that stops coming, as in quarantine, leaves the line after a minute. A claim begins again if its answer or its policy's terms change. A payer can cause the second at most once for each of a policy's 256 versions.

**The work no longer keeps every list of choices,** but only those that a later loss can follow. A payer can still craft a run that needs many of them.

## What else added a ledger up

- **A watch** added it up for each standing answer. It now does so only to see whether a known loss would be paid more. If that takes over 200,000 steps, it claims the loss unless the ledger has one as good. After that many steps, it also enters all further standing answers in one pass.
- **A watch's cuts** held each known loss against every other. They now use a binary search.
- **`cover_left`** added it up twice for each reader, while the node's blocks waited. A loss of any size brings a choice to its total before the period, plus the limit. So the account keeps one more number, and no storm is read. Only an upgraded policy with no later loss still takes the long way.

## What was measured

| | before | after |
|---|---|---|
| the price of the dearest block, for the three claims of ONESUM4's test | 0.95, 2.7 and 1.8 s | under 25 ms each |
| the price of accepting an answer, beside up to 100 that stand on a watched ledger of 1,800 losses | 71 ms for the third, and more for each | under 40 ms for all |

"Before" is the same code with that one part switched off. What still grows with a ledger is [ONESUM6](bugs/ONESUM6-a-long-run-is-read-in-one-block.md).

A claim that awards nothing does not open the ledger. `BenchmarkAClaimThatAwardsNothing` in `accounts` was run on fe2fbafc, which had no ledger, and on this change, five times each by turns, on a busy machine.

| | fe2fbafc | now |
|---|---|---|
| to settle it | 430 to 565 ns, 1 allocation of 16 bytes | 353 to 434 ns, no allocation |
| to take its request too | 3.7 to 5.2 µs, 18 allocations, 1,688 bytes | 3.7 to 5.1 µs, 16 allocations, 1,760 bytes |

It was run again at 5dc833b5, five times each by turns, on a machine with no other work. To settle took 394 to 449 ns, against 510 to 580 ns at fe2fbafc.
With the request it took 5.9 to 6.6 µs, against 5.5 to 7.1 µs. That median is 5.5% higher, which is within the spread of the older runs.

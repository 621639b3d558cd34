# What a question costs in its contract and its books

## The problem

At 0f2a412b, `contract`, `rules/ruling` and `accounts` took 54% of the hall's serial time at the peak (370 µs a question), and 74% for a question that only joins a hearing (260 µs).
The largest part was new: every question ruled afresh on every distinct vote. A contract was also encoded and put in a B-tree three times, and a dozen CEL expressions boxed every value.

All figures are from `BenchmarkQuestion`, on a machine with two or three times more work than cores. Its speed varied by up to 1.7 times between turns, so trust counts first.

## What was changed

Each of the first four was taken out alone, and all five programs ran at once, three times, over seconds 14 to 22 of the log. A cell gives the serial µs a question in these packages, by profile, in each turn. Allocations are the whole replica's.

| taken out | peak | allocations | joiner | allocations |
|---|---|---|---|---|
| nothing | 68, 59, 53 | 175 | 37, 33, 24 | 108 |
| **closures** for the usual parts of CEL | 72, 78, 64 | 275 | 53, 48, 31 | 194 |
| **rankings** that votes keep | 70, 76, 51 | 184 | 51, 52, 34 | 124 |
| **memos** of statements, wordings and steady states | 57, 60, 51 | 180 | 46, 37, 25 | 117 |
| **rows** that are changed in place | 70, 66, 56 | 179 | 42, 47, 32 | 111 |

The memos show no gain in time at the peak. They stay for joiners, and since the hall merges votes by their answers' addresses.
Pooled scratch space, a case that keeps its panel, and a contract that keeps its cover were not measured alone.

**Reading ahead** came last. A request waits a block for its date, so its digests, contract, args and subject are worked out while that block is voted on.
A joiner's whole serial time fell from 58.8 to 50.2 µs, and from 53.5 to 48.1, for the same CPU. A full disk spoiled the third turn.

## Options

- **Closures that give up, or a second interpreter.** One that words its own failures could disagree with CEL. A closure only ever succeeds, and charges at least CEL's steps; anything else is run again by CEL. Random expressions hold it to that.
- **Sharing rulings by terms, or by order.** Policies seldom have the same payout, and two questions rule alike only if both follow every beginning in the vote. But a ruling only compares sums. So a ranking is kept with the sums that it asked for, and serves any terms that order them alike.
- **Counters in a row of their own, or in place.** A row for each of a million idle policies costs memory, and writing back at a checkpoint would stall the hall. A recent contract's bytes are overwritten instead, unless a snapshot shares them.

## What failed

- **A memo of whole votes.** We guessed that votes recur across hearings, and four in five are new. Nine in ten have one statement, so rankings are shared by the kinds of a vote's sites instead.
- **A filter before the look for an earlier refusal** would have saved a twentieth of the books' time. Its first version missed refusals after a restore, which tests caught. Such a slip would fork a node, so it was dropped.
- **One `visit` for all requests** kept the last request's thousand policies in memory, until it was cleared.

## How far from the aim

The aim was 20 µs and 10 allocations, and the floor is about 5 µs of hashes and cold memory. Before reading ahead, the peak's steady part took 80 µs here under load, with 72 allocations. The profile is flat, and mostly waits for memory. Answers are still boxed values, and not typed rows.

A joiner's CPU, with all other changes of the same day, was 0.41, 0.40 and 0.48 of that at 10c770f6, before reading ahead. The budget is 0.18. Seals and signatures alone are 0.09.

## Prices

The rations' prices stay. The least question is priced at 50 µs, and a joiner now takes 48 to 50 of the hall's time, where it took 130 at 10c770f6. A step keeps CEL's price, since an author can make any closure give up.

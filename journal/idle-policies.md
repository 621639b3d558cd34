# A million policies, and what is left of a question's cost

## The problem

At 231cc3b5 every policy in force lay in a B-tree in memory, and in every checkpoint: about 350 MB for a million, by arithmetic. The books and the contract took 60 of the hall's 140 µs a question.
`large` was refused 0.3% of its questions, and the Go SDK took 238 s to load a million policies.

All times are from a machine with two to four times more work than cores. Identical programs differed by 5 to 10%, so parts are read from profiles.

## Where policies lie

| way | why, or why not |
|---|---|
| in memory, in pages with no pointers | The least CPU. But memory and each checkpoint still grow with the book. Not built |
| on the shelf, written at each change | Two rows a question, only to add one to a counter. Not built |
| **on the shelf, with the counters of recent ones in the checkpoint** | Chosen. Which are recent is part of the state, so every node writes the same rows |

It has a price. In `large`, reading policies that are not recent takes about 10 µs a question, and a list of a million reads the disk.

Two tests caught flaws in the first version. A restore now reads the shelf, so it must report a damaged one. And a policy whose docket waits on the shelf must follow it there, or waiting makes checkpoints grow.

## What each change gained

`BenchmarkQuestion` among 400, all programs at once, three times. Figures are µs a question at the peak, unless they say otherwise.

| change | what was read | before | after |
|---|---|---|---|
| policies on the shelf, and a filter of its keys (together; once, on different logs) | taking requests; settling | 24; 19 | 12; 13 |
| answers begin with their figures, as plain numbers | `Alike` | 3.9, 5.0, 4.1 | 0.4, 1.2, 0.2 |
| due questions and their policies are fetched 16 at a time | settling | 13.7, 12.2, 13.3 | 9.5, 12.2, 9.9 |
| a case remembers its last five awards | `RuleVote` | 13.7, 10.7, 9.7 | 8.1, 6.1, 8.7 |
| a request's `Ask` lies in its visit | allocations | 114.8 | 113.0 |
| the register copies no question, and a statement gets its JSON late | bytes allocated; no time could be shown | 25,500 to 26,100 | 24,700 to 24,800 |
| a checkpoint has a shared hearing once (once, on different logs) | encoding checkpoints, for joiners | 8.7 | under 2, in `large` |

- **The filter** matters most when loading. Pebble does not use its last level's filters, so finding that an id is new took 13 µs.
- **The sum of ids** moved from deciding to keeping, with its 2.5 µs. ChaCha8 in place of AES saves 900 bytes of garbage a result, and no time. The shelf's sum stays, since upgrades check it.
- **At the peak, two rules each called for checkpoints,** so by arithmetic there was one every 30 s. An interval's is now left out just after a large one, which makes it every 45 s. The longest replay is the same.

## `large`, and loading

One application could have half of the hall's time for questions, and the example templates are priced at about 55 µs. That is 9,000 a second. With three quarters, `large` keeps every limit in `sim` (seed 4101: none refused, p99 21.0 s, 6.2 pages).
The burst is 2 s of work, as before. Loading had a quarter, at which a million policies took 94 s of ration alone, and now has half. The SDKs had 4 to 16 requests under way, and now have 32.

Each SDK loaded a million policies into `tallyhall dev`, with its seven validators, and twenty were read back. **Two minutes is shown only for Python, once.** No run had the machine to itself.

| SDK | seconds, with about two runnable threads a core | with three or more | the client's own CPU |
|---|---|---|---|
| Python | 78 | once stopped at 300 | 41 s |
| Go | | 140, 120, 122 | |
| TypeScript | | 168, 189; once stopped at about 270 | 50 to 66 s |

A validator spent 80 to 118 s of CPU on a load, and reached 2.1 GB. That is mostly JSON, which the checks, the API and the hall each read.

## How far from the aims

With the other changes of the same day, all are missed.

| | now | aim |
|---|---|---|
| a joiner's CPU, over that of 10c770f6 beside it | 0.30, 0.39, 0.34 | 0.18 |
| its serial time, likewise | 0.23, 0.29, 0.24 | 0.15 |
| allocations: a joiner; the peak | 52; 104 | 15; 25 |
| a replica that follows `large` (once, before cases kept their awards) | 1.8 cores, with 1.2 GB live | 0.7 |

What is left is flat. For `large` it is the collector 22 µs, reading ahead 17, ruling on each of a hearing's votes and counting 15, signatures 13, settling 13, taking 11, concluding 10, keeping 10, the root 9 and compactions 7.
The floor that we know of is the prototype's 29. To come near it, a joiner would have to share its count, record and notice with all whose terms rank the votes alike.

## What failed

- **Fetching a hearing's votes together for a joiner.** Ruling and pricing took 16.0 µs without it, and 15.9 with it.
- **Our first log of `large` showed 0.58 core, and was false.** Nobody signed the founding's seals, so two thirds of the policies were never made, and their questions were cheaply refused. The benchmark now counts only those that are taken.
- **Listing policies by id, and then reading each,** took 16 s or more for a million. It now decodes the rows as it passes them, in 7 s under load.

# How the kernel holds its state

## The problem

Every node applies every vote, on one goroutine. After the [one count](one-count.md), that took about 640 µs and 1,600 allocations a question at the peak, on a busy machine. One arrives every 400 µs.
A third of it was ruling on votes, which steering did again at each look. Most of the rest was waiting for memory: a hearing gets its votes in a dozen blocks, and is cold each time.

## Options

| way | why, or why not |
|---|---|
| all in slabs with no pointers, found by indexes with generations | A prototype with simpler rules took 20 µs so. But the books, the store, the API and `Verify` all read a question as a `certificate.Question`, and a vote as the contract's answers. Each would need a second form, and the count two readers |
| **flat rows for seats, of which there are 16 a question; ordinary Go for what there is one of** | Chosen. It could land in steps that each matched the old hall, block for block. It misses the budget |

## What each change gained

`BenchmarkQuestion` ran the old and the new build side by side on one log, three times, on a machine with two to four runnable threads a core. Figures are new over old.

| change | serial time | all CPU | allocations a question |
|---|---|---|---|
| Votes are sorted and hashed beside the hall. Seats lie in recycled rows. A hearing keeps its draw, and prices each vote once. These were not timed apart | 0.68, 0.70, 0.75 | 0.78, 0.80, 0.86 | 1,612 → 979 |
| Votes that differ only in which sites were heard are *twins*, and only the first is unpacked and ruled on | 0.91, 0.92, 0.99 | 0.95, 0.97, 0.98 | 230 → 213 |
| The seats of 32 votes are fetched together | 0.92, 0.93, 0.95 | 0.96, 0.97, 0.99 | the same |
| A count's nine lists lie in one piece of memory, and sets of up to 16 seats come from a table | 0.85, 0.92, 0.95 | 0.87, 0.96, 0.98 | the same |
| Votes are opened, unpacked and ruled on while their block is voted on (two runs) | 0.87, 0.89 | 1.02, 1.04 | 132 → 136 |

The other falls in allocations came from the contracts, the books and the store.

The first run on 400 real validators showed what the recorded log had not. These were mended by its profile, and not timed by themselves.

- **Hearings grew wide, and divided.** The count made a set of seats for each distinct answer. It now adds up how many gave each vote, and makes a set only for an answer that could pass.
- **Slabs doubled,** so 400 seats took 512 rows, and they were a fifth of the heap. There are now four sizes to each doubling.
- **Seats were saved as CBOR,** at about 80 bytes each by arithmetic. A packed row leaves out what follows from the vote and the salt, and takes about 25. A restore pays two hashes a seat for that.
- **Ladders took 6.5% of the serial time** in the first seconds, since each new number of validators who are drawn last needs some thirty. They now share their tables and plain rungs. A sweep of sizes and risks gave the same bars in 0.2 s, against 2.9.

## Where it stands

With the changes to the contracts, the books, steering and the store, three runs beside the last release (`10c770f6`) gave these. Every budget is missed.

| a question | now | over the last release | budget |
|---|---|---|---|
| serial time, at the peak | 136 to 146 µs | 0.46, 0.48, 0.48 | 0.15 |
| all CPU | 293 to 315 µs | 0.56, 0.59, 0.60 | 0.25 |
| allocations | 131 | 0.25 | 25 in all |
| bytes of log | 1,131 | 0.47 | 1,100 in all |
| all CPU, if it only joins a hearing | 131 µs | 0.36, 0.40, 0.41 | 0.18 |

No part is now over a tenth. Of 150 µs of serial time, the kernel's own code took about 50, the books 40, steering 40, and the contract's comparisons and results 20.
The prototype's 20 µs is the floor that we know of. To come near it, questions, contracts and answers would all have to be rows too.

## What failed

- **Fetching hearings ahead of steering.** To read all of their lines cost as much as it saved (1.04). One line of each thing gave 0.98, which is within the noise.
- **Steering each hearing straight after its votes,** while it is warm. That won the prototype an eighth. Here it gave 0.97 and 1.09, and would have let moves come between a block's records.
- **Keeping each recycled list at its largest size.** In time every counter had met a wide hearing, and they held 46 MB.

## Wrong guesses

- **That votes would repeat across hearings,** so that one table could rule on each once. Four in five were new.
- **That fewer allocations would mean less time.** Recycled lists were as cold as new ones, and lay further apart. Putting them together gained up to 15%, with no fewer allocations.

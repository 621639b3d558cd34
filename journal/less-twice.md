# Work that the hall did twice

## The problem

On [400 real validators](peak-at-400.md) the story took the machines to four fifths busy. The hall, with its seals and its store, was 58% of a node's CPU, and deciding alone 23%.
A block waits for that, so serial time counts about twice. The aim was to halve both. **We missed it by far.**

## Where it stands

`BenchmarkQuestion`, on seconds 40 to 60. Five copies of each build ran at once, on a machine with three times more work than cores. These are their means.
"Now" also has that day's new features, which were not timed apart.

| a question | `10c770f6` | before (`249af7a7`) | now | over `10c770f6` | budget |
|---|---|---|---|---|---|
| CPU, µs | 574 | 288 | 275 | 0.48 | 0.25 |
| serial time, µs | 345 | 91 | 83 | 0.24 | 0.15 |
| allocations | 517 | 111 | 98 | | 25 |
| bytes of log | 2,392 | 1,095 | 1,037 | | 1,100 |
| a joiner's CPU, µs | 373 | 129 | 136 | 0.36 | 0.18 |
| its allocations | 321 | 53 | 43 | | |

In three such sets, CPU was 0.94, 0.95 and 1.00 of before, and serial time 0.90, 0.91 and 0.98. In two, a joiner's CPU was 0.99 and 1.05, so it gained nothing. The live heap stayed at 400 MB.
Most of the fall from the ratios that we had given, 0.56 and 0.32, is not a gain: those were products of the worse runs, and these are direct. The worst copies give 0.50 and 0.26. `large` was not measured again.

## What each change gained

Copies of one build differ by up to 7% either way, even when they take turns on one core. No change here is that large. So each is given by the time in the functions that it touched,
in µs a question, from six profiles of each build. The last column is their share of a real validator, before and after. That is three profiles each, on other machines and another seed.

| change | where | µs | % of a node |
|---|---|---|---|
| **A proposer waits for the seal that it is combining.** It stopped waiting a few shares after the majority, and every node then combined them. The benchmark's log brings no seals | seals | | 1.9 → 0.6 |
| **A hidden vote of 18 bytes is its own commitment,** as nine in ten are. A vote's row is smaller, and its sort has two passes | reading votes | 9.7 → 4.6 | 3.5 → 2.3, with the next |
| **A pad is one block of SHA-256,** and not two | pads | 4.4 → 2.3 | |
| **A notice is encoded once,** a result by the worker that has its record, and both are fetched in groups | the root; the register | 11.5 → 8.6; 10.0 → 8.9 | 6.9 → 5.8 |
| A checkpoint keeps the hearings that it has encoded, for their results | encoding hearings | 6.2 → 4.1 | |
| **A hearing is not surveyed again** for having closed its commitments | surveys | 6.2 → 3.9 | 12.6 → 10.8, for all of steering |
| Draws are made in the rehearsal, a forecast looks no further than its call, and stances are added in one word. The first only moves about 1.5 µs | forecasts | 6.4 → 4.8 | |
| Questions that share a hearing are counted in the rehearsal too, while that is cheap. This only moves work | counts within a look | 6.9 → 4.7 | |
| **A question refers to its contract's folder,** and a new head's timer is set once | accepting; settling | 3.3 → 2.6; 11.5 → 9.7 | 2.7 → 2.4, for settling |
| A claim's events are read once. This is part of the last figure | placing a claim | 2.3 → 1.3 | |
| **An explanation has only the words that its vote lacks.** That is all of the 58 bytes | rewording | 2.8 → 1.2 | |
| Long votes are shared among hearings, which finds a fifth of them, and statements are found with no lock | unpacking; ranking | 10.1 → 8.5; 6.1 → 4.1 | |
| A unanimous count makes its set of seats once, and operators are compared by number | counts | 9.1 → 7.3 | |
| A request is unpacked into one piece, and not copied again | 7 allocations | none seen | |

The lab's models repeat their words far more than real ones would, which flatters the time of rewording, but not the bytes.

## Options for the commitment

| way | why, or why not |
|---|---|
| leave it out of a revealed seat, since it follows from the vote and the salt | It saves 270 bytes of record too. But `verify` could then not check that a vote opens it |
| the first 16 bytes of the hidden vote | Of a longer vote, those hold none of the check, and any salt would open them |
| **the hidden vote itself if it is short, and otherwise 18 bytes of its digest** | Chosen. It binds as the log does, for two more bytes a seat |

## What failed

- **Fetching more ahead:** a case's terms, a hearing's answers, a block's requests, and only the used part of a counter. Steering's looks fell by 3.0 µs, and its fetching rose by 3.1. All of it was taken out.
- **A pool for the lists of wide counts** gave a joiner 0.86, 0.98 and 1.02, which is noise. It was taken out.

## Wrong guesses

- **That fetching in groups is nearly free.** It costs about 15 ns a line, by the profile and an estimate of 900 lines a question. So it pays only where most of those lines are read.
- **That idle looks were dear.** A hearing has seven looks, and two of them do nothing. But those take 1 to 5 µs. The first call takes 7, and the verdict 12.
- **That some loop was hiding in the profile.** Counting executed statements gave 35,000 a question, and no function over 5% of them. A tenth of the validators and of the heap costs about as much serial time.

## What is left

Signatures are 18 µs and cannot be skipped. Rehearsing votes is 55, steering 46, and allocating and collecting 28. Each is hundreds of first reads of some object.
The floor of 50 µs in all still needs [hearings, questions and answers as rows](flat-kernel.md).

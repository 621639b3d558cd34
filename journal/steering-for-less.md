# Steering for less: processor time, bytes, seats and seconds

Unless it says otherwise, a figure is from `sim`, with 400 validators, `peak` cut to a quarter of its length, `--rate 400` and `--log-delay 400ms`, on seeds from 4101.
A p99 there is set by a few appeals on the busiest contract, and moves by a second or more under any change. The p99 of the time to be accepted is steadier.

## What a look costs

A profile of 400 real validators had steering at over half of the hall. Most of that was the kernel's: a look makes the count and the verdict, and `seeksPassage` is only the first to ask for them.
These changes left every duty and result as it was:

- Plans are changed in place, and their alarms lie in one array. A block had copied each plan out of a map.
- A plan has a filter of 512 bits for its validators. With 64, one leaver had the seats of a sixth of all hearings walked.
- A survey is one pass, and skips the seats that have answered. It had ruled on each vote again to see whether its sites were out of step.

On seconds 14 to 22 of the peak, by turns, steering without the kernel's counts and moves took **41, 40 and 39 µs a question, against 155, 126 and 114**. That includes the kernel's cheaper views and huge pages, and the changes were not timed one by one.
It allocates under once a question. The aim was 12 µs. What is left has no peak: a question has eight looks, each at a hearing that is cold.

**No timer wheel.** An alarm is set at every look and seldom rings. Finding all that is due, sorting included, takes about 2.5 µs a question, so we did not build one.
**Seats are still walked,** 130 a question, where counters would have to follow every change of a deadline or of a validator's state.
**Fewer looks failed.** Over a quarter of them make no move, but a longer hush for divided and large hearings saved 1%.

## One passage

Each closing asked more seats for passages than the count could do without. Now one is asked, and others only if it fails.
Seats that are asked for a text give only that.

| a question | passages | their bytes, with texts | seats recalled | accepted, p99 |
|---|---|---|---|---|
| before | 4.12, 4.24 | 732, 756 | 0 | 10.0, 9.7 s |
| one passage | 1.08, 1.08 | 238, 242 | 0.002 | 9.7, 9.5 s |

The waits' p99 were 21.3 and 19.8 s before, and 24.1 and 20.5 after. The first is one needless repeat, which is mended below.
With a third lying, 0.7 to 1.8 seats are recalled in a hundred questions, at one step each.

## A split is read twice

Divided questions were read up to five times, by about 275 seats. A second reading now reuses each seat's readings of unchanged pages, and ends once a sure count has repeated itself.
Seats fell from 19.4 to 16.6 a question, and pages from 50.3 to 43.8, on both seeds.

A sure count of steady seats is not enough alone. Liars who repeat themselves, with the honest who had already seen a correction, can reach its bar before the new answer reaches its own.
So at most one seat in 32 may have changed. Only a true split is confirmed: a count that merely fell short may be due to slips, and gets fresh readings. Among 100 validators or fewer, most divided counts are of that kind.

A hearing was also read again when its sites were out of step and its next call was wide, though every seat agreed. Among seven, that kept a claim waiting a whole patience for a site that it did not need.
It now takes over an eighth of dissent. At the peak that changes nothing measurable.

## Text

| four seeds | wait, p99 | accepted, p99 | model calls |
|---|---|---|---|
| one call a comparison | 23.8, 19.1, 20.1, 19.5 | 9.7, 9.4, 9.6, 9.6 | 47.1 |
| two at once, and the first reply | 18.8, 18.4, 19.4, 19.1 | 9.2, 9.3, 9.3, 9.3 | 48.3 |

Racing supposes that a quick reply is no likelier to be wrong. Accepting an answer before its text gained 0.25 s in an earlier trial, and was not built.

## Two sites or three

| three seeds | pages | wait, p99 |
|---|---|---|
| `fast`, **kept** | 43.7, 43.0, 44.9 | 19.0, 18.3, 19.1 |
| with `lean_above=12` | 41.6, 41.2, 42.5 | 19.6, 18.6, 19.4 |
| with `lean_above=0` | 38.1, 38.3, 39.1 | 20.0, 19.6, 20.2 |
| `thrifty`, whose appeals read three | 30.1, 29.7, 31.2 | 23.0, 23.1, 22.9 |
| `thrifty`, whose appeals read two, **kept** | 29.2, 28.7, 30.3 | 24.4, 23.7, 23.6 |

## Why the honest were benched

We guessed that a story's corrections made them stray. A trace of the five benched in a whole `peak` among 200 (seed 12) showed pauses: they had 570 to 1,000 marks for absence, and under 100 for straying.
The hearings that a pause misses end over many reviews, in which the validator has few other seats. A story only lifts everyone's score toward the bar.

Now one review scores an absence, and none was benched. Liars who flap or straggle cost 4 to 5% more seats for it, and `straggle` 2.7 s at the p99 (one seed, among 100).
No honest validator was benched in `third` or `stealth`, at 40 or 100, before or after, so benching under liars was not reproduced.

## Stalled validators

On 400 real validators that were short of processors, seats a question went from 14 to over 80. We gave the simulator's machines stalls of 1 to 5 s, in a trial that is not kept (`--rate 250 --log-delay 800ms`, one seed each).

| | seats | p50 | p99 |
|---|---|---|---|
| no stalls | 16.1 | 11.9 | 24.2 |
| stalls, with 60 to 90 drawn last | 35.5 | 15.0 | 31.8 |
| a call waits 0.1 s for each seat past eight | 32.2 | 15.0 | 33.1 |
| 0.3 s for each past three | 29.2 | 15.3 | 33.4 |
| the same, only for seats that are away, **kept** | 29.5 | 15.4 | 32.9 |
| no wait, and at most 16 of the stalled drawn last | 37.9 | 14.8 | 32.1 |

With two fifths as many stalls it saves 8%, for 0.3 s at the median. Waiting for silent seats too let liars add 2 to 4 s to `stealth`, so a seat must be behind the log.
Reading a story again sooner, in place of a wide call, moved the seats by under 3% in four variants. Its calls are wide because those drawn last raise the sure bars.

## `stealth` and `outage` among 100

On seed 70811 the rules of version 3 take 3% more seats than `10c770f6` in a minute of `stealth`, and the same in `outage`. So the 17% and 11% of shorter runs were not reproduced.

- **`stealth`** went from 48.0 to 57.4 s, and its seats on wordings from 32,000 to 51,000. When too few votes kept an appeal's old text, it needed a sure count, which was so wide that the first offer was dropped and eight texts were weighed.
  Alone it now has the appeal's own bars. Three seeds went from 54.5, 52.0 and 43.0 s to 50.8, 46.7 and 40.0. The limit is 45, so it is still missed.
- **`outage`** went from 199 to 284 s for one question. An ambiguous claim on the busiest contract passed by luck, and its appeal's three readings met two outages, with 1,871 claims behind it. That is not mended.

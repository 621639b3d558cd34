# Slow machines

## The problem

Among [400 real validators](peak-at-400.md) about 8 were paused, but 50 to 70 were drawn last in the story, and for half a minute after it. At the full rate the stated pace then fell, the budget reached 35,000 seats a second, and the door refused.
We guessed that those machines were only a block or two late, and that the budget was too timid. **Both guesses were wrong.** Each validator's own readings showed this:

- About 15 machines of 100 were saturated: over 85% busy, 2 to 8 s behind, and as slow to apply a block as the log was to make one. With nothing to spare, they caught up only when the load fell.
- A vote costs more on a busier machine: 3.2 µs in a hall that is a quarter busy, and 6 µs at four fifths. So a machine that is a quarter slower than the middle one is already full.
- When the budget fell, the *middle* machine was 87% busy. The statements were true.
- The slow ones went in and out of the draw. Each time, all of their open seats were replaced, and every node applied those votes too.
- Lateness was for how long a validator had been behind, and not how far. So no allowance helped one that was steadily a little late.

## Showing it in sim

`sim --crowded` makes a vote dearer as a hall gets busier, lets speeds drift, takes cores from one machine in 25 for 10 s at a time, and runs the real estimate of the pace.
Its constants were fitted by eye to those runs. With `--log-delay 100ms --vote-cost 1100ns --byte-cost 250ns` it refused 5.6% at a p50 of 27 s, with 116 drawn last. The next real run, to which those two costs were fitted, had 3.7%, 27 s and 133.
Its blocks are then half as long again as the real ones, it charges nothing for open hearings, and it did not show that run's benching.

All figures below are from 400 validators at an eighth of the rate and slots, with eight times the costs, one run each. Rates are scaled back.

## What to do with a late validator

In these a proposer still waited for the last block's responses. Seed 2.

| `peak`, 90 s | at 650 ns: p99 | seats | most drawn last | at 1,200 ns: refused | seats | most drawn last |
|---|---|---|---|---|---|---|
| drawn last, and its seats replaced | 23.6 s | 18.5 | 33 | 29% | 29.8 | 118 |
| kept in the draw for 1.5 s more | 22.5 s | 18.1 | 25 | 22% | 29.8 | 76 |
| **drawn last at once, and its seats awaited for 3 s** | 22.7 s | 18.0 | not counted | 16% | 26.3 | not counted |

To keep it in the draw is as good while few are slow, and worse when many are, since it gets more work. Holding it out until it had quite caught up gained nothing. Nor did waiting longer for its reveals alone.

With a log that waited for nobody under load, which was [later dropped](short-blocks.md), on seed 3:

| | before | after |
|---|---|---|
| `peak`, 650 ns: p99, seats | 23.1 s, 17.8 | 23.0 s, 17.7 |
| `loss`, 650 ns: p99, seats | 29.7 s, 19.3 | 28.1 s, 18.7 |
| `peak`, 1,100 ns: refused, seats | 24%, 26.5 | 1.3%, 20.5 |
| `surge`, 900 ns: refused, final a second, seats | 25%, 2,354, 18.2 | 18%, 2,989, 15.3 |

So it gains nothing on machines that keep up, and moves the edge for those that nearly do. More are drawn last than before, but each is back as soon as it signs a recent seal.

**What it broke.** On real machines 34 honest validators were then benched. The late were no longer away, so their marks did not fade. They now stand as the away do.
And waiting for a reveal at first gave withholders 3 s more on a quiet log, where nobody says how far it has got. It now takes a seal that they have not signed.

## The budget stays

| the middle hall is kept | `peak`, 1,200 ns: refused | `surge`, 900 ns: refused, final a second |
|---|---|---|
| half busy | 20% | 17%, 2,725 |
| **65% busy** | 16% | 13%, 2,441 |
| 80% busy | 10% | |

The higher share refuses fewer only by queueing them: it ended 1,715 a second for 1,749. With the log that waited for nobody, at 1,100 ns, 85% made `surge` end 2,293 a second for 2,650.

Counting requests as work done, so that a flood of them would not lower the pace, made `surge` worse: 2,163 final a second for 2,574, and a p99 of 62 s for 44. That fall is what shuts the door in time.

## A divided claim waits for the slow

Where four machines of 40 stayed a minute behind, a divided claim that needed them ended as a fault, though overload is none. One seed had hidden that.
A count that slow validators could complete now keeps its seats until its last limit, about two and a half minutes past its patience. Liars can feign that, on claims that the honest cannot settle.

## Where it stands

These are in sim, on seed 9101, once each, with the day's other changes to the rules. All kept their limits.

| | refused | p99 of the acknowledged | seats |
|---|---|---|---|
| `loss`, whole, among 400, with `--log-delay 500ms` and free processors | 0 | 22.5 s | 17.6 |
| `surge`, scaled as above, at 900 ns; 2,617 final a second | 24% | 43 s | 15.4 |
| `overload` among 100 | 31% | 51 s | 11.8 |

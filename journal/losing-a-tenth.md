# Losing a tenth at the peak

Killing a tenth of 400 real validators for 20 s made the network refuse 24% of its questions ([bottlenecks](bottlenecks.md),
step 7). Absence called seats, every node had to apply their votes, slow machines fell behind, and that was more absence.

## First, see it in sim

Sim had predicted no trouble, since it charged nothing for applying a block. `--vote-cost` now does: machines of four
validators differ in speed as the real ones did, and one that cannot keep up lags, as does one that restarts. All figures here are
`scenarios/extra/peak-crash.yaml --validators 100 --log-delay 400ms --seed 1001`, one run each. At 16 µs a vote, the median machine
spends about 60% of a core applying the story, and the slowest cannot keep up.

| | 16 µs: refused | p99 of the rest | seats | benched | 20 µs: refused | p99 of the rest | unfinished |
|---|---|---|---|---|---|---|---|
| before | 10.7% | 17,146 never ended | 39.3 | 33 | 19.1% | | 8,742 |
| after | 0 | 22.3 s | 16.5 | 0 | 18.3% | 66 s | 0 |

At 20 µs the machines really are too few, and refusing is right.

## What we changed, in order

These were measured while sim still had a flaw that made lagging nodes look present, so compare them only with each other.

| step, at 16 µs | refused | seats | benched |
|---|---|---|---|
| none | 29% | 45.8 | 33 |
| 1. the absent drawn last, and a sixth seat | 8.3% | 30.7 | 22 |
| 2. wait for a reveal from a node that is a little behind | 28% | 43.7 | 33 |
| 3. the clock waits for seals | 37% | 31.3 | 31 |
| 4. no blame for lagging | 0 | 19.9 | 10 |
| all but step 2 | 1.8% | 24.3 | 19 |

1. **All who are absent or trailing are drawn last,** for audits and appeals too. We had allowed only one in fourteen, since past
   that five of five no longer meets the risk, and committees began at eleven. But six of six does, until a quarter are drawn last.
   The cliff was in our choice of rungs, not in the arithmetic. It also closed a hole: there is no longer a fallback through which a
   committee could be reshuffled after its seal was known.
2. **Replacing a late revealer takes three seconds,** so waiting one or two for it is quicker as well as cheaper. Alone, this made
   things worse, and we nearly dropped it.
3. **The clock waits for seals.** A seal needs over half of the validators to have applied its block, so its delay measures the
   middle of the network, and a third cannot stretch it. One line in the clock then holds every deadline, window and review. Past
   4 s the hall also refuses new questions. This step prevents nothing, but it turns a collapse into a refusal: the 14% that had
   ended undetermined fell to none.
4. **The amplifier.** A late reveal was counted as withheld, the rate of withholding widened *every* open ballot in advance, and the
   late were benched for a minute, which raised the bars. But a batch says what height its sender had reached, so the hall can tell
   one that has not seen the close from one that ignores it.

## What we guessed wrong

We had planned a budget for open seats. It would have needed a number that the hall cannot know, the models' capacity, and would
starve a network with a silent third, which rightly needs twice the seats. With the amplifier gone we did not build it.

## What it cost

With a fifth benched, committees now start at six where they started at eleven, and more of them must climb. At 100 validators
and 1 s to the log, `withhold` went from 19.6 to 16.9 seats but from a p99 of 24.0 to 27.7 s, and `third` from 20.1 to 16.7 seats
and from 23.4 to 26.5 s. `peak`, `overload` and `faults` did not move by more than 0.7 s. [busy-contracts](busy-contracts.md) has
what came after.

## The test's load

`TestACrashOnBusyMachinesDoesNotFeedOnItself` was given a load at which the old code fails and the new passes: 500 µs a vote (35.3 seats
before, against 19.4 on idle machines). At 400 both passed. At 600 **both failed** its bound of 1.25 times, the new code with 23.9 seats against 17.3.

## Near capacity, a crash fed on itself

An independent review, which had written none of the code, played that test's scenario on 038c0ca with seeds 1 (the test's) and
5001 to 5005, once each. A seed also deals the machines' speeds. No run broke a promise or left a question open.

| µs a vote | seeds that fail the test, of 6 | over 200 s, seeds that refuse: without the crash | with it |
|---|---|---|---|
| 400 | 0 | 0 | 0 |
| 450 | not run | 0 | 0 |
| 500 | 1 | 1, which refuses 30% | 1 (39%) |
| 550 | not run | 2 (33 and 57%) | 4 (30 to 58%) |
| 600 | 4 | 4 (43 to 71%) | 5 (17 to 69%) |
| 700 | 4 | 6 (5 to 86%) | 6 (48 to 84%) |

So 600 µs is mostly more than the network carries even with no crash. **But there is a defect, which 40 s were too short to show.** At 550 µs,
seed 5004 refuses nothing without the crash, and 38% with it: the nodes are back after 25 s, and it is still refusing at the end.
Seed 1 refuses nothing and 42%, though without the crash it too had begun to slide in the last 20 s. To see it, give the test's scenario
`duration: 200s`, and run `sim` with `--log-delay 400ms --vote-cost 550us --seed 5004`.

**The cause,** traced on seed 5001 at 500 µs:

1. The crash adds about a fifth to the votes, and machines that only just kept up begin to trail.
2. Only a third can be drawn last. Past that, those who trail are seated, and have to be replaced. And the first rung goes from
   6 seats to 11, once 13 of 40 are drawn last (27 of 100, 97 of 400). A committee called 14 seats where it had called 7, so all fall further behind.
3. The door watches seals, and so the middle of the network. It opens again while a quarter are over 100 blocks behind, and they never catch up.

**What the review tried.** None was a cure by itself. These are the shares refused at 550 µs, with the crash.

| | seed 1 | 5001 | 5004 | 5005 |
|---|---|---|---|---|
| as it is | 42% | 58% | 38% | 30% |
| a first rung of seven, where six are too few | 28% | 42% | 0 | 29% |
| shut the door while over a third are six blocks behind the newest seal | 36% | 64% | 12% | 22% |
| both | 28% | 60% | 12% | 9% |
| shut it while over a third are absent or trailing | 84% | 87% | 8% | 84% |

The seventh seat is the first thing to try again. The earlier door shortens the waits of those let in, but a third of liars and one paused
validator could shut it. The last can stay shut for good, probably because those marks are not renewed on a quiet log.

**The peak is not that close to the edge, in sim.** `peak-crash` for 240 s, with 100 validators and seed 5001, refused nothing at 12 µs, which
is our estimate of the real strain, or at 16 µs. The p99 was 19.5 and 20.9 s.

The test now also plays 80 s at the same load. At 550 µs that fails, where the 40 s pass. It guards one seed at one load, and shows no more than that.

## The mend

One flaw was sim's. A real node refuses at a shut hall by itself, but sim's put each refused question, and each retry, on the log at the
full price. That alone was nearly half of the refusals. The rest took three changes. Each figure is the mean of the same six seeds,
over 200 s with the crash: the share refused, and the p99 of the others.

| | 550 µs | 600 µs | 700 µs | seats at 600 |
|---|---|---|---|---|
| as the review found it | 27%, 58 s | 40%, 77 s | 65%, 131 s | 23.3 |
| with sim corrected | 15%, 50 s | 21%, 59 s | 38%, 74 s | 25.0 |
| and a first rung of seven | 9%, 42 s | 17%, 57 s | 33%, 74 s | 22.9 |
| and the furthest behind drawn last, not the lowest numbers | 8%, 41 s | 13%, 56 s | 27%, 74 s | 20.9 |
| **and the hall shut while over two fifths lag by six blocks** | **5%, 30 s** | **12%, 37 s** | **27%, 58 s** | **19.5** |
| the same, on six new seeds | 4%, 30 s | 12%, 40 s | 26%, 49 s | 19.9 |
| not kept: two fifths, by two blocks | 4%, 22 s | 10%, 28 s | 23%, 40 s | 19.2 |
| not kept: a third, by six blocks | 5%, 21 s | 11%, 22 s | 23%, 27 s | 17.8 |

The last change refuses hardly fewer, but it is the one that ends the trouble: after a rest the median wait is back at 10 s, where it had stayed
at 30 to 40. Seed 5004 now refuses nothing, and is a test. We chose it knowing that: seed 1, the review's other case, still refuses some. The losing rows were never committed. The two rows that we did not keep are better here. But two blocks are 0.6 s at full size, which a
hiccup could reach, and a third can be faked by the liars and one paused validator.

**Nearly a new bug.** A shut hall soon has nothing to seal, so those who have caught up never say so, and it could stay shut for good. The review's
last row had shown just that. The rule now holds only while seals are being made. An independent review then found the opposite fault: after a
quiet spell everyone seems far behind until their shares come, and that shut the hall for a block. So it must now last for seven blocks.

**What it cost.** With a third withholding or silent, a first rung of seven saves 3.5 seats a question at 100 validators and 1.5 at 400, and adds
0.1 to 1.3 s to the p99. At 400, `third` and `worst` did not change. **What is left:** this close to the limit, three or four seeds of six still
refuse now and then. None of this has run on real machines at full size.

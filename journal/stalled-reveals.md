# Silence: notice it early, and do not let its cure cause more

**Problem.** Plain waits out a deadline for every silent seat. With 20% withholding and 2% paused, it accepts at a median
of about 15 s and has a p99 of 73.6 s, and 9 questions never end (sim, 400 validators).

**A design in which it hardly arises.** Every validator already sends a share of each seal, so the hall can see who has
stopped within about 1.5 steps, long before any deadline. A ballot that draws an absent seat climbs at once, while the
others are still reading. An absent or late leader is replaced by a member of the committee, who has done the reading. A
commitment is recomputed from a secret and the ballot, so a validator can reveal after a restart with no memory at all.

Calling more seats is the only cure for silence, and it costs model slots. Most of the work was stopping that loop:

| step | what we saw (sim) | change |
|---|---|---|
| 1 | `peak` never finished. Late seats raised the rate of misses, every new ballot was sized for that rate, and soon each called everyone. | Silence alone earns only a modest climb. |
| 2 | `peak` at 100: 3 to 6% refused, 21 seats. The same loop, slower. | Lateness may come from load, so it only stretches deadlines. Just dissent and withheld reveals widen a first call. Result: none refused, 16 seats, p99 25.6 s. |
| 3 | `withhold` at 400: 28% refused, 56 seats. | Bench the flagrant at once (`benching.md`). Result: none refused, p99 47 s. |
| 4 | That p99 was borderline questions, retried up to 12 times as if censors had split them. | A benched validator's silence counts with the "no" side in telling a real split. Result: 27.7 s. |
| 5 | Pausing 28% for 2 s tripled the seats of every open ballot; with a few such hiccups, 14% were refused. | When many go quiet or late together, wait once before replacing them. Result: none refused, 15.8 seats for 25, p99 22 s. |
| 6 | Step 5 gave withholders that wait too: 10.5% refused again. | No second chance for a seat that has been heard from since it could have revealed; and a committee never starts above 11. Result: none refused, 14.8 / 26.7 s. |

**Wrong guesses.** That sizing the first call to the network's rate of misses would save time: it saves one step, and spends
slots exactly when they are short. That "over a third are late" shows load rather than lies: a third of silent liars sits
right on that line, and an attack test lost 179 of 200 claims to it.

**Still weak.** The seconds before liars are benched are costly. In a short run with a third silent, the median wait can
pass 40 s (`swarm.md`). That has since been [mended](idlers.md).

## A withholder that is paused

The final table found this: at 317a3cd, `withhold` at 400 gave a p99 of 83 and 58 s on two seeds of five. A borderline claim had 238 votes
for it, of the 240 needed, and 80 withheld. Since 712801a a seat that had been down was waited for, and among 80 liars some always had been.
So the ballot lapsed after 30 s more, round after round, with a busy contract behind it. That commit mended a rare fault at four validators,
and we had not run this size since.

f835eb6 stopped waiting for a benched seat whose reveal had fallen due, and both seeds gave 26 s. An independent review then showed that it
went too far: the benched may be honest, and one that crashed could split an appeal, so that a wrong outcome stood. f5f54da lets appeals wait
as before, and gives a claim another round if such a seat was down.

**That was still a special case, and it still had a hole:** a claim too old for another round ended as undetermined if a benched seat
crashed. Being benched was the wrong question. What matters is whether the seat *had the time*, and the hall forgot that as soon as the
validator next paused. Now a seat is marked `Withheld` once its node has followed the log for a whole reveal deadline, counted afresh from any
absence or restart. Until then it is waited for, benched or not, and afterwards never. Two special cases went, and appeals gained too: a
withholder who was paused no longer holds one until it lapses. The price is that a stalled ballot is steered at every block, and that a split
waits for a paused liar to come back. The `withholder_*` stories and `benched_crash_late` pin it.

An [independent review](third-review.md#a-later-review-of-038c0ca-to-3f8d189) found two faults in that. We had taken any batch as proof that a node was at work,
but one that is catching up carries requests and does no duties, so a wrong denial could stand. Only a share of a seal now counts, since just a node
at work sends those. And on a quiet log nobody sends anything, so a stalled ballot asks for a seal. `withhold` at 400 gives 25.7 and 26.3 s on the two seeds that had missed.

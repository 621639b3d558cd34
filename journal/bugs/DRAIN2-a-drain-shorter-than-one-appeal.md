# DRAIN2: a random scenario's drain can be shorter than one appeal's wait

**Found by** a random scenario, seed 10000050, with a log delay of 461 ms. It had 40 validators, 12 of them liars, and a drain of 184 s after 20 s of arrivals. Two accepted claims had not ended by then, and the checker called that a violation of promise 1.

**How it showed.** An ambiguous claim was accepted, and the payer appealed it 24 s after it was asked. The appeal was divided, and seven liars said that they could not read the pages. The other claim stood behind it on the same policy.
With the same patience of 138 s and a drain of 30 minutes, there was no violation. The appeal ended undetermined 199 s after it was filed. That is its patience, and the one more minute that [an appeal which has waited for a page](../../docs/PROTOCOL.md#turns) is given. It ended 21 s after the original drain.

**Cause.** The generator is wrong, and the product did what the protocol says. A scenario's patience is three quarters of its drain, unless it is given. The last quarter must hold the first answer, the appeal window and that extra minute. Here it was 46 s.
`drainFor` in `lab/swarm/draw.go` does not allow for the minute, so every drain under four minutes is too short for it. Nor does it allow for each of several appeals having its own patience.

**It is open.** `TestADrainOutlastsTheWaitOfOneAppeal` is expected to fail.

**A first answer can outlast the drain too.** The past failure `silent-liars-use-every-second-1105` passes on its own seed, but left one question open on 3 of the 16 seeds from 1105 to 1120. So any change to steering may make it fail.
With the same patience of 94 s and a drain of 30 minutes, all 16 ended every question, with no violation. Each of the three was divided 6 to 2 with three liars silent, and ended undetermined in its fifth round.

| seed | its stage began at | time that used no patience | its last try outlasted the patience by | it ended at |
|---|---|---|---|---|
| 1111 | 12 s | 16 s | 22 s | 143 s |
| 1112 | 9 s | 6 s | 53 s | 162 s |
| 1113 | 10 s | 6 s | 28 s | 137 s |

The run stops at about 136 s. The protocol lets seats finish a last try, and takes a silent one to be at work for three readings of 20 s. The drain does not allow for that.
`TestADrainOutlastsALastTryAmongSilentLiars` is expected to fail. `TestEveryLastTryAmongSilentLiarsEnds` holds the same seeds to a drain that is 90 s longer. The past failure itself is unchanged.

**The scenario `extra/vague` can show it too.** On seed 140411 among 100 validators, a claim that was asked in the last seconds was accepted, and was not final when the drain of 120 s ended. With the same patience and a drain of 600 s, every question ended, and there was no violation.
We did not trace that claim. The slowest claims of the same run each had a site that said nothing clear, and two appeals. Their hearings took 45 to 70 s each, and the longest lived for 186 s. The scenario is unchanged, so it still misses its limit on that seed.

**What should mend it.** The generator should set the patience itself, and add to the drain what the protocol allows the stages of a question. A longer drain alone lengthens the patience too. Either change loosens the limit of every random scenario, so it needs a review of its own. The checker would still hold each stage to its patience.

**To tell it from a real hang,** copy the scenario, set `cluster.patience` to three quarters of the old drain, and lengthen the drain. A real fault then still shows as a violation, as [DRAIN1](DRAIN1-a-stale-excuse-doubles-the-patience.md) does.

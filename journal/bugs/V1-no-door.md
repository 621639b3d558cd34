# V1: overload was never refused, and acknowledged claims were lost to their patience

**Found by** an independent review of overload.

Twelve validators on two cores refused none of 20,103 questions, and then lost 16% of the clear ones. The reason blamed models that had never been asked.

**Cause.** Only the models' queue could shut the door, and `most_live` capped that queue first. The surplus waited on disk, used up its patience there, and then had 15 s.

**Fix.** Waiting for a turn costs no patience, and seats at work are let finish ([H7](H7-patience-used-up.md)). An application's new question is refused with 429 if its line would take over half of the
patience, or ten minutes (`Steering.Crowded`). That goes by how long its hearings have lately taken, so it works whatever is short.

That alone left three of the swarm's past failures open at the end of their drain: a burst had got in before any queue showed it, and was now heard to the end and not given up. So while the models
have lately had a queue, the door also counts the hearings that are under way or await their draw, against the rate at which they end.

The door stays so until the queue has gone. It used to compare the queue with the usual reading, which the queue itself lengthens, and so opened again.

A burst that gets in all the same waits in the models' queues, and that used up its patience too: four simulated bursts lost 6% to 21% of their claims, with no fault. That time now does not count (`Steering.inQueue`), and they lose none.
A seat whose queue most validators do not share is replaced after its last chance.

**Tests.** `TestOverloadIsRefusedAndWhatWasTakenIsAnswered` and `TestABurstThatOutlastsItsPatienceInTheModelsQueuesIsAnswered`, in `internal/lab/sim`.

**The lab's excuses.** Its checker now fails a reason that names an honest validator, and one that blames a fault when the run's faults were shorter than the patience and honest validators could have settled it.
An appeal's patience counts from its turn, and shares of undetermined claims leave out those that were refused. It fails a stage that outlasts its patience, the door's wait and a last try, as those four bursts do.
The swarm fails on a loss that is paid twice or short, and on far too many wrong or undetermined answers, which found [V11](V11-divided-count-waits-for-the-away.md). `sim` can have a second paying application, and `bench` cannot.

**Cost.** There are 429s where there were none. In simulation at 40 validators, `peak`, `outage`, `brownout` and `faults` still refuse nothing, and `overload` refuses 23% for 22%.

**The review's runs, again.** Twelve starved validators refused 32% and lost no clear claim, with 1.1 GB at most. Of two runs before the last fixes, one lost a single clear claim, whose reason was not kept.
With five of sixteen starved, none ran out of patience, though 0.15% of the clear claims got no answer otherwise, with 0.8 GB; an earlier try on a machine
with a load of over 200 lost ten so, before [V6](V6-behind-is-not-offline.md) was fixed. In simulation, the overload with 384 slots refused 46% and lost none.

They were run once more after the models' queues stopped counting, on a machine with a load of about 100. The twelve refused 26% and lost no clear claim, with 1.2 GB. With 384 slots, 48% were refused and none was lost.
With five of sixteen starved, 0.03% of the clear claims got no answer, for reasons that were not kept, with 1.0 GB. That run also had 196 violations. The five that were printed were acknowledged claims whose end no client saw.
Their clients had been refused by two nodes, and had probably had a third's receipt in the same moment. The lab's clients now wait for such a claim. No test stages that.
A run after that had no violation, refused 27%, and again left 0.03% of the clear claims without an answer. A later run traced such losses to [V17](V17-starved-validators-read-far-apart.md).

**A burst into an idle network.** That still got in whole, since no queue had yet shown what the models could do, and so did all that came during an outage. The four bursts took up to twelve minutes, with a patience of one or less.
Of 1,437 fresh random scenarios, seven had questions open when their drain ended. Three doors that went only by queues and rates were tried, and none cured that.

Now each validator reports its slots. A question is refused if its application has more hearings than the network is known to be able to end in time, by either its slots or its recent rate (`Steering.Overbooked`).
What a hearing will cost is not known, so by slots each is priced as a dear one. The rate is now net of the repeats and appeals that follow, without which the swarm's trial 3 took more than it could end.
Of the 1,961 questions that the swarm's trial 720874 took, 1,657 were open at the end of its drain. It now takes about 100, and ends them with 90 s to spare.

**Its tests.** `TestABurstIntoAnIdleNetworkIsRefusedOrEndsInTime`, in `internal/lab/sim`, holds two of the four bursts to the checker's limit on each stage. 720874 and 1030193 are among the swarm's past failures.
The test of a burst that outlasts its patience now has the validators overstate their slots, so that the burst still gets in.

**What was left.** The swarm's trial 720348 showed this bug. The door now takes about 20 of its questions, but on about half of all seeds a few are still open when its drain ends.
Its test was taken out for a while, when its own seed happened to pass. An independent review put it back, marked as expected to fail, and it now goes on to other seeds. It has the same name, in `internal/lab/swarm`.

Each validator there has two slots, the sites conflict, a third of the validators lie and a third are paused. A question takes up to six readings by nearly everyone, of 20 to 50 s each, across two outages, and the models are busy throughout.
So its first answer and its appeal together outlast the drain, though on the five seeds that were traced each stage kept to the checker's limit, and every question ended.

Pricing each hearing two, four and eight times as high was tried. 10, 10 and 14 of 24 seeds failed, against 13. With only 17 questions, spread evenly over its 87 s, 4 of 24 still fail.
Before [V32](V32-liars-set-the-trend.md) and [V33](V33-a-working-seat-was-not-let-finish.md) were fixed, 9 of 24 failed. Their fixes read more and wait longer, though so small a difference may be chance.

**Its cost.** A health report is a byte or two longer, and each validator sends one as it starts. In simulation at 40 validators, `peak`, `outage`, `appeals` and `faults` still refuse nothing. Over 300 of the swarm's worlds, many of which are short of slots, 8% of the questions are refused, for 5.5%.
An outage is now a reason to refuse, once it has stored up both ten minutes of the application's usual traffic (or half its patience) and more than the slots could clear in that time.

**The review's runs, after that.** They were made once each, on a machine with a load of about 100, before [V32](V32-liars-set-the-trend.md) and [V33](V33-a-working-seat-was-not-let-finish.md) were fixed.
The twelve starved validators refused 33%, and with five of sixteen starved, 12% were refused. Neither run lost a clear claim or had a violation, and no validator took over 0.6 GB.
On four real validators, an application that filled the hall did not shut out another, and a costly sweep did not hold up an ordinary claim.
`TestAThirdCanNeitherShutNorOpenTheDoorByWhatItSaysOfItsSlots`, in `internal/lab/sim`, has liars misreport their slots.

**What no door can know.** It cannot foresee that models will be slower than they have been, that most validators overstate their slots, or that a site will hang. What it took is then answered late, and is not given up.
A watch's questions, and those of a holder that has none open, are not held to the slots. Nobody is there to send the first again, and the second must not be shut out ([M10](M10-a-payer-shuts-out-its-claimants.md)).

The swarm still leaves a few trials open at their drain ([the swarm](../swarm.md#a-thousand-under-the-stricter-checks)).

**Under the budget of seats** it is still open, since that bounds processors and these are short of models. 13 of the 24 seeds fail. With each hearing priced twice as high 8 do, and at eight times 3.
A single question there can take 156 s, in five readings, and the drain is 120 s.

**The door opened again behind the burst.** A trace showed up to 19 more questions taken while the models were full. Hearings that an outage parked counted as ended, and that rate was then kept throughout the outage. Three or four that ended together passed for a rate too.
And a hearing was priced at 24 seats where they had been taking 45. All three are mended: `TestTheDoorStaysShutBehindABurstThatFillsTheModels`. Of the 24 seeds, 5 then failed, for 12.

Those are the first 15 to 20 questions, which are in within seconds. In the two runs that were traced, an answer and its appeal each took about a patience, and the drain is shorter than two. Taking half as many before any reading is timed left 8 of 72 failing, and was dropped.

## How it ended

The door priced every hearing alike. Among hundreds, the cheap make up for one that is read five times and then appealed. Among thirteen they do not. So it now leaves room for one such question, which is ten hearings,
and never over two thirds of all the room. A higher price would have cut every network's burst. By arithmetic, this cuts that of four validators with the default slots from 854 to 844.

| trial 720348 | seeds | with a question that no client saw end in the drain | questions taken |
|---|---|---|---|
| before | 96 | 6 | about 18 |
| with the room left | 384 | 2 | about 8 |

`TestABurstIntoAnIdleNetworkIsRefusedOrEndsInTime`, in `internal/lab/swarm`, passes on its 24 seeds without its mark. The cost is that such a network takes under half as much.
`TestTheDoorStaysShutBehindABurstThatFillsTheModels` needs a burst that outlasts the arrivals, and the smaller one did not. It now has a patience with which the door takes as many as before, and the same drain and bound.
`TestTheDoorTakesFewBehindABurstThatLeavesRoom` keeps the old patience. It allows 15 questions in all, where the old ratio came to about 25.

The six were all of the first burst. The two are not: they were asked after 27 s and 55 s, and an outage of the whole network followed. The first ended within 5 s of the drain, and the second was not followed.
No door can rule that out, short of taking nothing. A world in which the outage does not come, and one reading is enough, looks the same when the question is asked.

**Still open.** That explains a delay, but does not show that these questions could not have ended in the drain. A review ran the 384 seeds again, and one failed. `TestAQuestionThatTheDoorTookEndsInTimeOnAHardSeed` has it.

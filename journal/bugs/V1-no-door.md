# V1: overload was never refused, and acknowledged claims were lost to their patience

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

**Still open.** A burst into a network that has had no queue gets in whole, since nothing yet shows what the models can do. It is answered, but late: those four took up to twelve minutes, with a patience of one or less.
Questions on sites that hang are late in the same way, since they use up their patience only in their turns.
Before the models' queues stopped counting, of 1,000 fresh random scenarios three had questions open when their drain ended (720348, 720860 and 720874), and none failed otherwise. With a longer drain all three ended, with no violation.
`TestABurstIntoAnIdleNetworkIsRefusedOrEndsInTime` is the first, and is expected to fail. There the models end a hearing in about three seconds. The door refuses 92%, but some 40 questions get in at the start, and 17 more as an outage of the models empties their queues.

Since then more trials outlast their drain, because what was given up is now heard to its end. Of 437 fresh ones, many with two payers, four did (1030080, 1030082, 1030193 and 1030293), and none failed otherwise. With a longer drain all four ended, with no violation.
Two of them end in time if the queues count. Earlier forms of the same fixes had 3 fail of 222, 2 of 221 and 4 of 482. One of the last, 1020144, still loses 17 of 158 clear claims of one kind with the default pages and models. There two of seven validators withhold, so a sure count needs all five of the others to agree.

Three stricter doors were tried on the first three scenarios, and none was kept.

| the door | what came of it |
|---|---|
| shuts when saturated models fail | all three still failed |
| allows a wait of a minute, for ten | all three still failed, and a scenario that passes had 44% refused, for 9% |
| does that, and takes only 20 hearings for each validator until a rate is known | 720860 passed, with 94% refused, though that network answers nearly all of them in time. The other two still failed |

Validators could report what their models can do. That was not built. It would shorten the four bursts, but by arithmetic it would not cure 720348 or 720874: at a committee's calls for each question, they let in about 5 s and 30 s
of work, and `outage` must take about as much as the second. Their real cost, of calling everyone and of appeals, is ten times that, and shows only afterward.

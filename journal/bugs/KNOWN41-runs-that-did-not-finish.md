# KNOWN41: two loads and two payouts did not finish on a busy machine

**Found by** a review of the journal. Two [loads of a million policies](../idle-policies.md) were stopped after about 300 s, and two [runs of `consortium`](../storm.md) with a third paid. None was traced.

Each kind was run again, starved on purpose, and left to end. The machine's load was 65 to 110.

| run | cores | what happened |
|---|---|---|
| a million from Python, into seven validators | five, shared | it went on evenly, and ended after 201 s |
| the same from TypeScript | the same | little showed for 90 s. It then went on evenly, and ended after 338 s |
| `consortium` among four validators, seed 104 | two | 95% of the policies were in when the bench gave up, after 15 minutes. They had not stopped |
| the same | seven to load, two for nine minutes, then seven | all 251,890 were paid, the last after 594 s. None was missed, wrong or paid twice, and there was no violation |

After each SDK's load, 50 policies from all through the book were read back.

**No hang showed.** The first runs were probably stopped while they were only slow, but they cannot be replayed. [SDK11](SDK11-a-load-on-a-slow-link.md) has been fixed since, and may have had a part. No code was changed for this.

**What starvation cost.** During the payout, validators fell behind the log again and again. 42% of the ordinary claims were refused, and hardly any was acknowledged for over a minute. All that were acknowledged ended.
Which door refused them was not traced, and nothing was tried against it.

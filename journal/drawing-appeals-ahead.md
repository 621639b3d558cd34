# Drawing appeals ahead

Figures are from `sim`, with free processors, one run each. The *step* is its `--log-delay`. A *quarter* is `peak` among 400 at its full rate, for 30 s and with a quarter of its story.
A *small* run has 100 validators for 60 s, with a story of 30 s, and 310 slots so that the models are as full as at the peak. Its p99 moves by 0.2 s under any change.

## The problem

Nine in ten of the slowest 1% at the peak have an appeal on their path, their own or one ahead of them on their policy. An appeal took four trips through the log, one after another:
to be filed, for the seal of that block, for commitments and for reveals. Its seats could not even begin to read until the second was over.

## What we chose

An appeal is drawn from the seal of the block that ended the stage before it. That seal exists already, since a window cannot close without it. The seats are called in the block that files the appeal,
and they begin to read as soon as they see it flooded, or proposed. [PROTOCOL.md](../docs/PROTOCOL.md#appeals-are-drawn-ahead) has the rules.

Each change was first tried by itself, on a quarter at a step of 1 s, where the p99 was 25.4 s with 41.3 pages a question.

| trial | p99 | pages | |
|---|---|---|---|
| **the draw is made ahead** | −1.4 s | 0 | built |
| **and the seats begin when the appeal is flooded** | −1.1 s more | +0.4 | built. It costs 5 fetches a question, since pages are fetched again after the call |
| and those first fetches serve the hearing | no more | 0 | so the rule on fresh pages stays as it was |
| a second appeal extends the first one's draw, and reuses its readings | −0.45 s | −0.4 | the last appeal would hardly be a second opinion |
| seats read for every answer, appealed or not | −0.5 s | +8.5 | too dear |
| **a quiet contract's first call reads two sites** | +0.2 s | −1.9 | built, where a reading takes under 2.5 s |
| every first hearing on a quiet contract reads two sites | +1.0 s | −5.3 | |

The trial had a flood arrive in a fifth of a step. A real demand waits to travel with other packets, and an appeal that comes while a block is being voted on goes straight to the next proposer.
So a node also looks for appeals in each proposal, and `sim` now allows half a step. That halves the second gain.

## Why no bound moves

The bars suppose that the liars take no part in choosing a draw. They never supposed that the draw was secret when the appeal was filed. Each stage has its own share of the risk and exactly one draw, whoever files and whenever.
So an appellant that files only when the draw suits it wins no more often than one that always files. It only saves its allowance.

Three things would have given a stage a second draw, or a chosen one.

- **The hearing's number.** It is in every other seed, and an appellant can move it by waiting. The seed takes the question's id and the stage instead.
- **Who is drawn last.** That changes from block to block, and liars can change it by falling silent. It is fixed at the end of the block whose seal is used.
- **Falling back on a fresh draw.** After a halt, the seats would have been known for too long, and after a change of epoch they are the wrong validators. An appellant can sometimes choose that fallback, by filing
  at the very end of a window of 10 s. So it always has a repeat's bars, and `Verify` need not know why it was taken.

There is one test for a halt and for a long window alike: the age of the stage before, in real time. We first thought of detecting halts, but the danger is the time, whatever caused it.

What liars do gain is up to 10 s in which to bribe or flood seats that they know. `sim` cannot show that, since its liars are fixed before a run. Someone who could turn 22 chosen validators within seconds would win without this change too.

## Floods that cost model calls

Any validator can flood any bytes. A node begins on an appeal only if its hall would file it now, and the appellant's and the carrier's signatures both hold. That leaves true appeals that never land, such as those sent as a window closes.
They use none of the appellant's allowance, so each judge lends a payer eight early readings, and real calls pay them back. Having the seats carry such an appeal to the log themselves would have made it count, but at the cost of thirty copies.

## Wrong guesses

- **Any draw that is older than its stage needed a sure count,** since only a question that joined a hearing had one. So the first trial made every appeal sure, for 3.3 pages a question.
- **Reviews were drawn ahead too, and hung.** A review may be filed after its block's moves, and relies on its seal to have steering look at it. One that had its draw at once was never looked at. Nobody floods a review, so it is drawn afresh.
- **The lab's checker took a claim that ended as `refuted` for a false disagreement.** No run had met one until the draws changed. The twin had truly fallen, a third of a second after the claim's last review began.
  The checker now wants such a fall among the contract's other records.

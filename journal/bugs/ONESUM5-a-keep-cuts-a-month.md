# ONESUM5: a loss that is dated by a week or a month across a `keep` gets nothing

**Fixed, and in part a limit. Found by** an independent test of the ledger, as a payer.

**How it showed.** A policy moves with `keep`. A loss is dated only within a span that holds the move and the day after. Under either edition the claim gets nothing, with the note `beginning_in_doubt`. It should get the least of the two. A claim with a better date is paid in full, and so is the vague one after an `offer`.

**Cause.** Each edition takes only a loss that lies wholly within its own time. No question sees both editions' awards, and the ledger keeps no finding that it cannot count.

**Fix.** If the later edition differs only in what it pays, the old edition's answer is its answer too. The books then value that one answer under both, and the ledger enters the lesser. No seat has ruled under the later edition, so it gives no more than the seats agreed on. The claim keeps the note, since a better date may bring more.

**A wrong guess.** We first meant to keep each edition's finding for its own part of the span, and to count the lesser once both had come. The first test asked for that, after a move to another feed. It would pay what is not owed, as two worlds show. The move is at hour 720.

| | one world | its twin |
|---|---|---|
| the old feed's strike | began at hour 650 | began at hour 850 |
| the new feed's strike | is the same one | is at another port, and began at hour 650 |
| what each feed says | 60 hours, from between hours 600 and 900 | the same |
| what is owed | 1,000 | nothing |

Every page and request is the same in both, and to change the port is what `keep` is for ([PAY4](PAY4-a-later-move-undoes-keep.md)). So where the sources or the question differ, it is a limit, and the claim stays unresolved until a source dates the loss better.

**Its bounds.** Two templates ask the same if they differ only in `award`, `limit`, `deductible`, `state`, `settle`, their windows and their names. Any other difference, even a new param, counts as another question. A span may reach across eight editions, which bounds one claim's work.

**Tests.** `TestAVagueLossAcrossAKeepGetsTheLeastOfBothEditions`, and the twin in `TestVagueLossesOfOtherSourcesAreNotJoinedAcrossAKeep`.

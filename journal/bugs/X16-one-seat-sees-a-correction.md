# X16: one seat that saw a correction ended a clear claim

**Found by** [an outside check](../outside-checks.md).

**How it showed.** An [outside check](../outside-checks.md#seed-773401452-at-2d04504) left 17 clear claims undetermined after two or three of their twelve readings, among seven validators of whom two lied.
Mostly, honest seats had missed the earlier readings. In the last, the story was corrected, and just one honest seat saw that. No row forbids it, since the story had changed.

**Cause.** A divided count had a third reading only if two thirds of its seats agreed on the award, a fault drew it out, or over a third gave new reports ([X15](X15-a-pause-uses-up-the-second-reading.md)).
But beside a third of liars, one seat is enough to divide it.

**Fix.** It is also read again, up to four times and within its patience, if any seat gave a report that the reading before hardly had (`steering/repeats.go`).

**Test.** `TestOneSeatThatSeesACorrectionDoesNotEndTheClaim`, in `internal/hall`, fails without the fix.

**Cost.** A count that really divides the validators can take five readings where it took two, if a liar keeps changing its answer, or a model does.
In 100 new trials of the swarm, from 880001, the fix made next to no difference: 2,104 of 70,887 questions were undetermined, for 2,103.
The trial 880079 fails with it and without it, on the lab's check of a reason. That reason looks true: of 40 seats, the same 17 said that their models' replies made no sense, and 20 agreed, where 24 were needed.
The check counts three of the 17 as able to answer, since the last round shows no trouble for them, and the two before do. [A later trace](../swarm.md#traced-again) bore that out.

**What it does not reach.** Two more claims in that run were on stories that were corrected during every reading, which is a [known limit](../../docs/LIMITS.md#no-answer-or-a-late-one).
One was an appeal that had had its three. In the other the story changed and changed back, and the same seats gave the same answers twice, as validators do who really differ.

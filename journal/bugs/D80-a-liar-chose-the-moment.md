# D80: one lying node could choose when a cover ended

**Found by** an independent tester of the first fix of [D75](D75-a-time-from-now-could-not-be-sent-again.md), on real nodes.

**How it showed.** Cover ended in 20 days, so `contract cancel --from +30d` should have been refused. With one of four nodes rewriting the history, it cancelled the cover 8 s from now in 6 runs of 24, and exited with 0.
With honest nodes, an amendment that fell past the end of cover was made from an earlier amendment's date.

**Cause.** That fix took every 409 to mean that the key was taken, so that nothing sent under it could change anything. It then signed the change again with a moment from the history, which is one node's word.
But a change that falls past the end of cover gets 409 too, and leaves its key unused.

**Fix.** The resending is gone. A command signs only the moments that its own flags and clock give.

**Test.** `TestALiarCannotMoveATimeFromNow`.

**Cost.** D75 is open again.

# G16: a sweep that got no reply did not give its key

**Found by** an independent review, by reading.

**How it showed.** An independent review saw it by reading. `contract sweep` that timed out before it was acknowledged did not print its random key, so running it again could sweep twice.

**The cause.** Only the errors after the acknowledgement named the key.

**The fix.** All do.

**The test.** `TestASweepThatGetsNoReplyGivesItsKey`.

**What it cost.** Nothing.

## The other commands

`appeal`, and `contract amend`, `renew` and `cancel`, made a random key too, and never gave it. Run again after a timeout, an appeal could be filed twice, and use up the side's last.
`ask` did not give its key after a 401 or a 402, which were not final either. All six now give it unless they are refused for good: `TestAWriteThatMayYetBeTakenGivesItsKey`.

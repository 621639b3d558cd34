# G16: a sweep that got no reply did not give its key

**How it showed.** An independent review saw it by reading. `contract sweep` that timed out before it was acknowledged did not print its random key, so running it again could sweep twice.

**The cause.** Only the errors after the acknowledgement named the key.

**The fix.** All do.

**The test.** `TestASweepThatGetsNoReplyGivesItsKey`.

**What it cost.** Nothing.

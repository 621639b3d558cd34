# H33: an application's own questions blinded its watches

**Found by** an independent review of the fix of [V1](V1-no-door.md).

An independent review of the fix of [V1](V1-no-door.md) found it. A payer asked two questions a second about sites that hang. An hour after the news, its watched policy had not been paid, and every check was refused.
A payer that is only busy would do the same.

**Cause.** The door refuses a question that would wait for over half of its patience. A check has five minutes at most, and stood in one line with questions that are let wait for ten.

**Fix.** An application's watches have a line and room of their own, as its holders have (`Books.Payer`). Their time is still charged to its ration, which they use first in each block.

**Test.** `TestAPayersOwnQuestionsDoNotBlindItsWatches`, in `internal/hall`, in which a hall that is restored from each block's checkpoint must agree.

**Cost.** An application with watches has one more equal share of the hearings, and of memory. The fifth of `max_open` that is set aside is divided in three for each application, for two. The checkpoint's format changed.

**Left.** Its watches share that line, and those on sites that hang crowded it, which is [M29](M29-watches-that-hang.md).

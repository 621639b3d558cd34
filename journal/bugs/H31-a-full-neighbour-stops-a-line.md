# H31: an application that was over its room stopped another's line, and shut its door

**Found by** an independent review of the fix of [Y1](Y1-one-application-shuts-the-hall.md).

An independent review of the fix of [Y1](Y1-one-application-shuts-the-hall.md) found it. One application joined another's hearing with many questions, and it was parked. The first then kept twice `max_open` in memory, by having its
questions on sites that hang brought back in its own holders' turns. The other's question was still parked 20 minutes after its page came back, and its new ones were refused.

**Cause.** A shared hearing came back only if every application on it was under twice `max_open`, and nothing may pass it in the line.

**Fix.** An application's turn brings back only its own questions, so only its own room matters ([V16](V16-anothers-crowd.md)). A first fix brought the others along as guests, which still slowed the line.

**Tests.** `TestAnApplicationThatIsOverItsRoomKeepsAnothersLineStill`, in `internal/hall`, in which a hall that is restored from each block's checkpoint must agree. `TestAttackBringingBackTooMuchInAnothersTurn` bounds the memory.

**Cost.** The checkpoint's format changed.

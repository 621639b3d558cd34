# H31: an application that was over its room stopped another's line, and shut its door

An independent review of the fix of [Y1](Y1-one-application-shuts-the-hall.md) found it. One application joined another's hearing with many questions, and it was parked. The first then kept twice `max_open` in memory, by having its
questions on sites that hang brought back in its own holders' turns. The other's question was still parked 20 minutes after its page came back, and its new ones were refused.

**Cause.** A shared hearing came back only if every application on it was under twice `max_open`, and nothing may pass it in the line.

**Fix.** In an application's turn, others' questions that do not fit come back as its *guests* (`roomFor`, in `kernel/shelf_lines.go`). It has one hearing's guests at a time.

**Tests.** `TestAnApplicationThatIsOverItsRoomKeepsAnothersLineStill`, in `internal/hall`, in which a hall that is restored from each block's checkpoint must agree. `TestAttackBringingBackTooMuchInAnothersTurn` bounds the memory.

**Cost.** Memory can hold one more hearing's questions for each line's payer. The checkpoint's format changed.

**Left.** Hearings that need guests come back one after another. So a full application that has joined many of another's parked hearings still slows that one's line, and has its new questions refused meanwhile.

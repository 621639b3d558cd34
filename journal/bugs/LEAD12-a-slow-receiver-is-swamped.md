# LEAD12: a webhook swamped a receiver with one worker

**Found by** a tester who followed earlier leads.

**How it showed.** After 550 of 800 events, it got only repeats.

**Cause.** With 384 requests open, each waited past its 15 s behind those that had been given up.

**Fix.** A window starts at 64, halves at each timeout, and grows by one at each quick reply.

**Test.** `TestAReceiverWithOneWorkerGetsEveryEvent`, at 0.1, 1 and 10 s an event.

**Cost.** A receiver that hangs on several contracts narrows the window too, so its other events can wait 15 s for each of those. One event must still be answered within 15 s.

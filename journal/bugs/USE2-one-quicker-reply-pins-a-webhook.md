# USE2: one quicker reply kept a slow receiver at one event at a time

**Found by** a tester of applications.

**How it showed.** After a hang, a receiver took 4 s once and 6 s from then on. It got 20 results in 130 s.

**Cause.** The window grew only on a reply near the quickest since the last timeout, and that mark never rose.

**Fix.** It compares with a moving mean of about 16 replies.

**Tests.** `TestQuickerRepliesPinNoWindow`. `TestAReceiverWithOneWorkerGetsEveryEvent` holds unchanged.

**Cost.** A slow receiver with one worker is tried with more at once until it times out, ever more rarely.

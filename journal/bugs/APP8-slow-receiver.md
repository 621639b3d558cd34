# APP8: after one hang, a webhook stayed at one event at a time

**Found by** a tester of the clients.

**How it showed.** A receiver that takes 4 s got 30 events in two minutes.

**Cause.** The window grew only on replies within 3.75 s.

**Fix.** After four slower replies with no timeout, it grows back toward 64 while replies get no slower. Each try that ends in a timeout doubles that wait.

**Tests.** `TestASlowReceiverIsSentManyAtOnceAgainAfterAHang`. `TestAReceiverWithOneWorkerGetsEveryEvent` holds unchanged.

**Cost.** A slow receiver with one worker sees a few timeouts, ever more rarely.

# RUN6: a revocation waited behind a burst of questions, on a slow uplink

**Found by** a tester who checked a record of clients' requests, as a lead. It was shown only by a unit test.

**Cause.** LOG7's window let only appeals pass.

**Fix.** Revocations pass it too.

**Test.** `TestARevocationPassesABurstOfQuestions`.

# RUN2: a node that was cut off went on sending to a revoked token's webhook and stream

**Found by** a tester who checked a record of clients' requests.

**Cause.** LOG6's check came only before a reply's first byte, and webhooks had none.

**Fix.** It comes before each write and each delivery.

**Test.** `TestANodeThatIsCutOffSendsNoMoreToAStreamOrAWebhook`.

**Cost.** Such a node's webhooks wait.

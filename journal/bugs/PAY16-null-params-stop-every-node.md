# PAY16: moving a policy whose params were `null` crashed every validator

**Found by** a tester of payments, with `contract create rain p1 null` and a `contract move` 20 ms later.

It is the same bug as [API1](API1-null-params-halt.md), which has the cause, the fix and the test.

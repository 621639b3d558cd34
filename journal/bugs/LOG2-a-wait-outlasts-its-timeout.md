# LOG2: a wait got its 503 eight seconds after its timeout

A tester of the log found it, by cutting a node off during a wait.

**Cause.** The second nonce, and each proof, had eight seconds of its own.

**Fix.** The visit holds when its reply is due, and `untilDue` limits every wait for the log by that.

**Test.** `TestNoPartOfAWaitOutlastsItsTimeout`.

**Cost, and what was tried.** A slow log gives more 503s at the end of a wait.

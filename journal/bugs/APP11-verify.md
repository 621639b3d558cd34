# APP11: `verify` called true output false

**Found by** a tester of the clients.

**How it showed.** It exited 5 for what `watch --json` and `explain --json` print.

**Cause.** It took several values only if they were events, and took a record for a question.

**Fix.** Each value in a file is checked as its own kind. A record gets exit 2, and a pointer to `export`.

**Tests.** `TestVerifyCallsNoTrueOutputFalse`.

**Cost.** None.

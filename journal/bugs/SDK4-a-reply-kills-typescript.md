# SDK4: one reply killed a TypeScript process

**Found by** a tester of the SDKs.

**How it showed.** A problem whose `retry_after_s` was an object gave an unhandled rejection.

**Cause.** A `catch` block used members whose types nothing had checked.

**Fix.** Python and TypeScript check a problem's types where they read it, in a batch's rows too. Anything else that an attempt throws rejects its call.

**Test.** "a malformed problem costs only its attempt", and its like in Python.

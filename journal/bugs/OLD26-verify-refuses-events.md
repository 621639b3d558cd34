# OLD26: `verify` called the true output of `events` a bad proof

**Found by** a trial as a new user, and shown by a tester of the known faults.

**How it showed.** `events --json | verify -` exited with 5.

**Cause.** Anything with an `id` was taken for a question.

**Fix.** `verify` takes any number of events, and holds each one's id, type, time and `seq` against its proved result. One that is no result gives 7. The help now names what it takes, and says that it looks for no gaps.
The [work that was set aside](../set-aside.md) took only a file of one event.

**Test.** `TestVerifyChecksWhatEventsPrints`.

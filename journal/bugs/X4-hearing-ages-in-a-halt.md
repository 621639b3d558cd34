# X4: after a halt, a hearing of any age answered a new claim

**Found by** an independent check of the promises from outside.

**How it showed.** The log halted for an hour, in which a report was corrected. The next claim, with a `max_age` of a minute, was paid on the hearing from before.

**Cause.** The age was measured on the network's clock, which stands still while the log does. Pages do not.

**Fix.** A hearing's age is the greater of the time on that clock and the time between the two blocks (`Moment.Age`). The kernel and `verify` both use it.

**Tests.** `TestHearingAgesThroughHalt`. The kernel's fuzzer now halts the log, and catches the planted fault "a hearing does not age in a halt".

**Cost.** One more hearing for each shared subject after a halt.

# LOG4: 50 s of 404 has an appeal pay over a correction

Found by a tester of the log under faults. A linked correction gave 404 for 75 s, and the old answer was paid.

**Cause.** A missing link held for 30 s.

**Fix.** See [OLD5](OLD5-short-404-in-an-appeal.md).

**Test.** `TestWhatWasReadStaysKnown`.

# TWIN8: a move required a new arg, and the holder's usual claim was refused

Found by a tester of policies and appeals.

**Cause.** `TakesArgsOf` looked only at the old template's args.

**Fix.** A move needs consent unless both templates require the same args.

**Test.** `TestAMoveLeavesAloneWhatEditionsShare`, with `new arg`.

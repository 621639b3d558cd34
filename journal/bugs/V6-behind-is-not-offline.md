# V6: validators that were only behind were blamed as offline

**Found by** a check of the fix of [V1](V1-no-door.md).

It was found while checking the fix of [V1](V1-no-door.md). On twelve starved validators with no fault, four close calls ended with "validators were offline, for longer than the contract's patience".
A validator that is paused for three seconds, just as the patience ends, did the same in a random scenario.

**Cause.** A validator that is well behind the log counts as absent. It was not called, or its call was taken back before it had come to it.

**Fix.** One that has gone on applying blocks since it fell behind is called when the others cannot decide, and is let finish, as a slow seat is. So is any that was lately running, in the last half minute of the patience.

**Test.** `TestValidatorsThatAreBehindAreLetFinish`, in `internal/hall`.

**Cost.** Liars who sign late can keep a close call in memory for longer.

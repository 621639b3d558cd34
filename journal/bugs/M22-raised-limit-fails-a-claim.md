# M22: a raised limit made an earlier incident's claim fail

**Found by** someone whom the record does not name.

**How it showed.** A template paid `math.least(award, params.cover - state.paid_so_far)`. Its limit was raised from 2,000 to 7,000, and a later closure was paid 4,000. A claim on an earlier one,
which was due 2,000, was undetermined: the contract had failed.

**Cause.** The fix of [Y7](Y7-raised-limit.md) also tries an incident's own terms on the later states. There they gave less than nothing.

**Fix.** Terms that fail on a later state allow nothing there, and that state is advanced by terms that do not fail.

**Test.** `TestARaisedLimitMakesAnEarlierIncidentsClaimFail`.

**Cost.** None.

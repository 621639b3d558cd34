# PRESS18: a field that a validator added by itself locked it out of its provider

A tester of the way from a page to a vote found it. A gateway rejected `prompt_cache_options` without naming it, and every later call failed.

**Cause.** A learned field was dropped only if a rejection named it.

**Fix.** After a rejection that names no cause, the call is tried once without the learned fields.

**Test.** `TestALearnedFieldIsDroppedThoughItsRejectionNamesNone`.

**Cost, and what is left.** One more call for such a rejection.

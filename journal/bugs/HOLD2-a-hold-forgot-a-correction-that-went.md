# HOLD2: a hold paid over a correction that every seat had read, once its pages gave 404

**Found by** a tester of the fixes of hearings.

**Cause.** HEAR1's fix dropped a later count if a try went back to the kept award. Silent sites give that award too.

**Fix.** A try undoes that count, or ends the hold, only if every site that spoke in it still speaks.

**Test.** `TestALinkThatNeverLoadsHidesNoOtherThatDoes`.

**Cost.** None.

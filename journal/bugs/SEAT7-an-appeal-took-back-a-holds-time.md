# SEAT7: after a quarantine, another appeal wiped out a hold

**Found by** a tester of hearings.

**How it showed.** A held claim was in quarantine for all of `link_hold`. The claimant appealed at the release, and was paid with no hold.

**Cause.** Only the kernel knew the untried time, and forgot it at the next appeal.

**Fix.** It is part of the record's hold, and is not taken off what is left.

**Test.** `TestTheNextAppealHasTheTimeInWhichAHoldWasNotTried`.

**Cost.** One more number in each appeal's record, for which only the seal vouches.

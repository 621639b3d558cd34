# HEAR1: an invented link made a hold pay over a correction that every seat had read

**Found by** a tester of hearings. A claimant could do it, or one liar, given an outage of 8 s.

**Cause.** In a hold, a vote that lacked any link counted as waiting. An invented link never loads, so no try could pass.

**Fix.** Such a vote waits only if it gives the kept award, or the old one. To let the old one come back broke `TestAHoldDoesNotKeepAnotherAppealWaiting`, in which a correction leaves its feed. A try that passes another is kept beside that count, and the hold ends in it, unless a later try goes back.
To end the hold at once was rejected, since the link that is still unread may be the true one.

**Test.** `TestALinkThatNeverLoadsHidesNoOtherThatDoes`, in `internal/hall`. HEAR8's script needed this fix too.

**Cost.** None.

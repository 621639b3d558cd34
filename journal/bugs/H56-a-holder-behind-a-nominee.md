# H56: a holder's appeal got a final 409 while the payer's nominee's was heard

**Found by** an independent tester of the core, on real nodes.

**How it showed.** The payer named an application as an appellant, which appealed first. The holder then got 409 `not_appealable`, with appeals left and its window not yet over.

**Cause.** [Y8](Y8-holders-appeals.md) gave the holder its own appeals, but an appeal by anyone on the claimant's side still used the window of all.

**Fix.** The window stays open while the holder, or the applications, have an appeal left and none undecided. The later appeal waits its turn. Each of the two may have one
undecided at a time, and `Verify` holds a record to that.

**Test.** `TestAHolderAppealsWhileThePayersNomineeIsHeard`.

**Cost.** The rules have changed, and no format. On such a policy the claimant's window can show as open to one whose own appeal is being heard.

**What the fix broke.** An independent tester saw that once such an appeal had outlasted the window, both appellants were told that it "has closed", though it opens again at the verdict.
They are now told to wait for that, as before. `TestAHolderIsToldToWaitForALongAppealOnItsSide`.

**Left.** The applications on the claimant's side are still one appellant, so one's appeal uses the window of the others until its verdict.

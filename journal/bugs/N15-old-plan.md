# N15: an old recovery could be done again

**Found by** an independent review.

**How it showed.** After a recovery, every validator went back to the same backups a second time. With the first recovery's files in the folder, each endorsed that plan again, and needed nobody else to finish it.
The new history would bear the name of the last, so all that was signed in that would count again, as in [N2](N2-replay-after-recovery.md). It takes a liar, or only the same folder. An independent review found it.

**Cause.** A plan was held against the time of the validator's last vote, which a lost mark does not have.

**Fix.** The first time that `recover` finds the mark lost, it notes that moment in its place, and posts it in its holding. It takes only a plan that is dated later.

**Test.** `TestAnOldRecoveryCannotBeDoneAgain`.

**Cost.** Marks and holdings have a new field. One who has lost its mark, and was left out when the plan was made, cannot endorse it.

Two ways round this are in [N16](N16-old-plan-again.md).

# N16: an old recovery could still be done again, from images or by its date

**Found by** an independent review of the fix of [N15](N15-old-plan.md).

**How it showed.** An independent review found two ways round the fix for [N15](N15-old-plan.md). Either gives a new history the name of the last, so that what was signed in that counts again.
- A validator went back a second time to an image of its whole disk. Its mark was old, not lost, and it endorsed the first recovery's plan again and finished it.
- A plan that was dated ten minutes ahead was endorsed at once. Until that date it would pass for new, and would outrank a later recovery that had forgotten it.

**Cause.** Only a lost mark noted when its operator came to the recovery. And a plan's date was trusted to be in the past, though it need not be.

**Fix.** Every mark notes that moment, until the key next signs, and a plan must be dated later. A validator endorses a plan only once its own clock has reached that date, and `recover` waits for it.

**Tests.** `TestAnOldRecoveryCannotBeDoneAgainFromImages` and `TestAPlanThatIsDatedAheadIsEndorsedOnlyOnceItIsDue` fail without the fix. `TestARecoveryThatIsDroppedLeavesTheSignStatesConfirmed` and
`TestASurveyByAWrongClockBarsNoRecovery` show that the note halts nobody. `TestARecoveryThatIsDatedAheadLeavesTheLogsTimeRight` now sets the clocks ahead while the plan is endorsed, and asserts what it did before.

**Cost.** A wrong clock or a liar can delay a recovery by ten minutes. One who was left out when the plan was made cannot endorse it, and follows it as one who missed it. A field of marks and holdings has a new name.

## An image from during the recovery

Its mark had come to that very recovery, so it still took the plan. Nothing on the disk differs from that of an operator who is between two runs of the command.

**Fix.** The [witness](ST-7-old-image.md) in the machine's memory notes that moment too, until the validator is recovered or its node runs. If it does not have it, the operator counts as coming now, and every older plan is refused.

**Test.** `TestAnOldRecoveryCannotBeDoneAgainFromAnImageThatWasMadeDuringIt`, on the same machine and on a rebooted one.

**Cost.** An operator whose machine reboots between two runs, or who runs each in a new container with no witness, cannot endorse the folder's plan. All then start again in a new folder, and give `--last-block` at once.
A machine that is rolled back with its memory still takes the plan, for the reason in ST-7.

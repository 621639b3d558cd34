# Y8: a payer's accomplice used up the holder's appeals

**Found by** an independent review of payments, waiting and restarts.

**How it showed.** The payer named a second application of its own as an appellant. That appealed twice at once, and the holder had none left when the report was corrected.

**Cause.** All who are not the payer shared one side's appeals, and the payer chooses who they are.

**Fix.** On a policy with both a holder and other parties, the holder's appeals are counted apart (`Question.Joint`). The side's window opens again while either has one left, and the last of each needs a sure count.

**Test.** `TestAPayersAccompliceUsesUpTheHoldersAppeals`.

**Cost.** `max_rounds` is 30 by default, for 24. On such a policy the claimant's `appeals_left` counts both, and starts at 4.

**Left.** Without a holder, the applications on the claimant's side still share two appeals. They can read who the parties are before they take a policy.

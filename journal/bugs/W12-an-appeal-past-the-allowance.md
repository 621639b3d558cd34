# W12: an appeal past the allowance was told to wait for too long

**Found by** a review of the documents. PROTOCOL.md said that appeals are taken under overload, and API.md that they may get 429 for a day.

**What was examined.** No line, ration or overload refuses an appeal. Only the appellant's own allowance does, and only its own lost appeals use that. One that is won, lapses or is undecided does not:
`TestOnlyALostAppealUsesTheAllowance` and `TestAppealsThatAreUndecidedUseNoAllowance`. Nobody else can file in its name, and a holder has no allowance. So the 429 falls only on whoever caused it.

**What was wrong.** `Retry-After` was always a minute. With an allowance of 3,600 the next appeal may be taken in a second, so a client that did as it was told could miss a window that it would have made.

**Fix.** The refusal carries the true wait, and the header gives that, or a minute if it is longer. PROTOCOL.md names the allowance.

**Test.** `TestAnAppealPastTheAllowanceIsToldWhenItWouldBeTaken`, in `internal/api`.

**Why the 429 stays.** Take two payers that have each lost a whole allowance. One now appeals a false claim, and the other a true one, with a link that is down. Validators see the same until they have heard it,
and to hear the second holds the claimant's money for three days. A rule that takes the first takes the second, for every claim and for ever. To queue it until the allowance returns holds the money too.
So an application that has lost its allowance can miss a window. One that appeals much should be enrolled with a larger one. Nothing was built to try otherwise.

# SDK5: Go's `Wait` showed an open window as closed

**Found by** a tester of the SDKs.

**How it showed.** One node answered at once with a true proof of an earlier state.

**Cause.** The earliest deadlines were merged among all proved replies, whatever their state.

**Fix.** A proved reply is returned as it is.

**Test.** `TestAWaitTakesNoDeadlineFromAnEarlierProof`.

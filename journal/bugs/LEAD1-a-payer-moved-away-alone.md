# LEAD1: after an upgrade, a payer alone moved a policy away from an owed loss

**Found by** a tester who followed others' leads. A policy that needed a move was moved to a version that awards nothing. Its holder was denied 5,000.

**Cause.** An offer needs no consent because the old edition still judges earlier losses. One that needs a move judges none.

**Fix.** Such a move needs consent once cover has begun, and `keep` is refused. Where rules 3 already took a `keep`, a claim is also asked under the old edition, whose result says why it pays nothing.

**Test.** `TestAPayerAloneCannotMoveAPolicyThatNeedsAMove`, in `internal/hall`.

**Cost.** A large book waits for its holders.

An offer that rules 3 took without consent still pays what it awards. But it denies no earlier loss, and both parties are told at the upgrade: see `TestAnOfferThatNobodyConsentedToDeniesNoEarlierLoss`.
Undoing it would have stopped the claims of every payer who had followed that release's guide.

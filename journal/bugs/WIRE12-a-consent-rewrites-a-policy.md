# WIRE12: a holder's consent rewrote its own policy

**Found.** A tester of the clients found it. The payer proposed a move with no params. The holder consented with `{"payout": 1e999, "payout": 5000000}`, and was paid 5,000,000 on a denied claim.

**Cause.** `sortedJSON` gave nil both for no params and for params that it could not read, so the consent matched. The move was then made from the consent's body, in which the second member hid the first.

**Fix.** The [strict reader](../one-meaning.md) refuses the body. The last consent now makes the stored proposal. `sortedJSON` gives nil only for an empty object.

**Cost.** The last consent reads the proposal once more, and is charged for that.

**Test.** `TestAConsentMakesTheMoveThatWasProposed` in `internal/accounts`.

# API8: a key that lost `read` got its old webhook back

A tester of the API found it. A broker's key expired and was added again with only `ask`, and its webhook was sent new claims.

**Cause.** Deliveries and streams asked only whether the key was live.

**Fix.** Both ask for its scopes too.

**Test.** `TestAWebhookNeedsItsKeysScopesAtEachDelivery`.

**Cost, and what was tried.** To refuse an expired key for good was set aside: a sponsor must be able to add a holder's key again.

# D26: a token could gain a scope, or outlive itself

**Found by** an independent review of the API and the SDKs.

**How it showed.** In an independent review's test, a token with only `manage` read private claims by making their policy public. An administrator's token for an hour enrolled an administrator for good.

**Cause.** The rule that a key makes nothing greater than itself was applied only to adding and revoking keys.

**Fix.** Making a policy public takes the scope `read` too. Enrolling takes a key with every scope and no expiry, since that is what it makes.

**Test.** `TestATokenCannotGainScopesOrLife`.

**Cost.** An administrator's narrow or passing token can no longer enrol.

**Left.** A token with `manage` can make a new policy that is public, or that names a holder, and so read the claims on that one.

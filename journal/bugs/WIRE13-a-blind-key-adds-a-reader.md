# WIRE13: a token that could not read opened private claims to another application

**Found.** A tester of the clients found it. A token with only `manage` named a rival as a policy's adjuster, and the rival read its claims.

**Cause.** Only making a policy public asked for the scope `read`.

**Fix.** Naming an adjuster, giving a holder another key and choosing keepers all ask for it, in a proposal and in a consent. New policies are not affected, since their maker has written all that they hold.

**Cost.** A job that makes those changes needs both scopes.

**Test.** `TestAKeyThatMayNotReadAddsNoReader` in `internal/accounts`.

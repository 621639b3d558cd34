# D11: one lying node chose which key was revoked

**Found by** an independent review of the API and the SDKs.

**How it showed.** `tallyhall token revoke leaked` printed "revoked leaked" and exited 0. The stolen token lived, and another was dead. It was the same with a public key for the name.

**Cause.** The command looked its argument up in one node's list. `token list` could likewise hide a thief's key, and `app rotate --revoke` took the old key from one node's account.

**Fix.** A public key is revoked as it is given. All three SDKs believe a list of keys, and the account, only when over a third of their nodes give the same.

**Tests.** `TestALiarCannotChooseWhichTokenIsRevoked`, `TestALiarCannotChooseWhichKeyARotationRevokes`, and the case "keys" of [sdk/lies.json](../../sdk/lies.json).

**Cost.** Those reads take two requests with four nodes.

# G9: dev never started again after a rotation

**Found by** an independent review of the commands and their guides.

**How it showed.** After `app rotate --revoke`, `dev` on that directory failed with 401.

**The cause.** At every start it sent its contract again, under the first key.

**The fix.** A key can have been revoked only after the contract was made, so that refusal is passed over.

**The test.** `TestDevNeverStartsAgainAfterARotation`.

**What it cost.** Nothing.

The token in `dev.json` is still the revoked one. Give commands the new key with `--key-file`.

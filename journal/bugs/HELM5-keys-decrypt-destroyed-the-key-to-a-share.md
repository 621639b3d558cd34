# HELM5: `keys decrypt` destroyed the key to a share whose disk was not mounted

**Found by** a tester of the operator's tools.

**How it showed.** With `shares/` an empty mount point, `keys decrypt` succeeded and destroyed the vault. The share could never be opened again.

**Cause.** An empty folder passed for a validator that has no shares.

**Fix.** `keys encrypt` and `keys decrypt` first make the same check as [a backup](HELM1-damaged-keys-replaced-the-only-good-backup.md), which needs the share of the newest epoch.

**Cost.** A validator that has missed a change must finish it first.

**Test.** `TestKeysAreNotRewrittenWhileAShareIsAway`.

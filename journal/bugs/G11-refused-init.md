# G11: a refused init left a vault behind

**Found by** an independent review of the commands and their guides.

**How it showed.** After `init --encrypt` was refused over an existing validator, the node could write no secret without a passphrase.

**The cause.** The vault was made before the directory was looked at.

**The fix.** The directory is looked at first.

**The test.** `TestARefusedInitLeavesAVaultBehind`.

**What it cost.** Nothing.

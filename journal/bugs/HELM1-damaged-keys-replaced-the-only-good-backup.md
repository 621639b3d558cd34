# HELM1: damaged keys replaced the only good backup, and so did a missing share (HELM2, HELM4)

**Found by** a tester of the operator's tools.

**How it showed.** One flipped bit in `vault.age`, in the signing key or in a share went into the next daily backup, which said "Saved". So did a `shares/` whose disk was not mounted. The running node had its keys in memory, so nothing showed until it restarted.

**Cause.** The backup relied on loading the directory. That never read the shares, and compared only the stored public half of the signing key. Any failure to open the vault was excused as a missing passphrase.

**Fix.** A backup whose files of keys differ from the directory's is replaced only if the directory's are read from the disk and found sound. That includes the share of the newest epoch. Loading now derives the public key from the secret one.

**Cost.** After a change of validators, a backup needs the passphrase of encrypted keys even with `--unencrypted`, and it fails until `change join` has been finished.

**Test.** `TestKeysThatAreDamagedReplaceNoBackup`.

# N4: `keys decrypt` without its passphrase file destroyed the keys, and reported success

**Found by** an independent review of keys and seals.

**How it showed.** With the passphrase's file missing, the command decrypted nothing, destroyed `vault.age`, and exited with 0.

**Cause.** The error for the missing passphrase was taken for "there is no such secret".

**Fix.** The secrets are listed by their names, and every one is opened before any is written. The listing fails if `shares/` is a link to a disk that is away, which lost the shares in the same way.

**Tests.** `TestDecryptWithoutThePassphraseFileKeepsTheKeys` and `TestDecryptKeepsTheVaultWhileTheSharesDiskIsAway`. The review's script, with the real command, now gets the keys back.

**Cost.** None.

# SDK9: a webhook that was stuck showed no trouble

**Found by** a tester of the SDKs.

**How it showed.** A passing failure on another contract wiped the lasting one.

**Cause.** All lanes shared one trouble.

**Fix.** Each retry loop owns its trouble, and the most lasting is shown.

**Test.** `TestAPassingFailureHidesNoLastingOne`.

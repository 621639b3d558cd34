# HELM7: after one full disk, `keys encrypt` and `keys decrypt` never worked again

**Found by** a tester of the operator's tools.

**How it showed.** Both commands failed with "EOF", on a file in `shares/` whose name ended in `.new`.

**Cause.** A write that fails leaves its draft, and the commands took that for a share that they must read.

**Fix.** They destroy such drafts first.

**Cost.** Nothing.

**Test.** `TestAHalfWrittenShareStopsNoChangeOfPassphrase`.

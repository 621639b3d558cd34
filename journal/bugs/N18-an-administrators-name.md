# N18: an administrator whose name had a slash crashed every node, for good

**Found by** an independent tester of the operator's tools.


**How it showed.** `change propose --admin ops/admin=KEY` was accepted. At the first check of that application's first watch, all four nodes panicked, and again at every restart.

**Cause.** The books name an application's watches and holders by a slash and a word after its own name. Names that are enrolled over the API were checked, and those in a genesis or a change were not.

**Fix.** The settings of every epoch are held to the same rule (`accounts.CheckName`), so no founding or change can have such a name, whoever signs it.

**Test.** Two rows of `TestWhatNoSignaturesCanAllow`, in `internal/epoch`.

**Cost.** None.

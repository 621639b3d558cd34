# ST-44: rewriting a linked `keys.json` moved the keys off their disk, and zeroed them there

**Found by** an independent tester of the operators' commands, as a lead that a test then proved.

**How it showed.** `keys.json` was a link to a safer disk. After `keys encrypt` it was a plain file in the validator's directory, and its target held zeros. `keys decrypt` and a founder's first resharing write it in the same way.
An operator who then made the link again had no keys.

**Cause.** The new file was renamed over the link, and the old one was blanked through it.

**Fix.** A secret is written where its link leads. If that disk is away, the write fails.

**Test.** `TestKeysBehindALinkAreRewrittenWhereTheyAre`.

**Cost.** The node must be able to write in the target's directory, and not only to the file. If it cannot, it stops with that error at its first resharing.

# TEXT9: a page that fits is not read, if its probe gets HTTP 500

A tester of the reader's fixes found it. A server told of too long a probe as of a fault of its own, and the good reply was thrown away.

**Cause.** That of TEXT3.

**Fix.** A probe that fails in any way but for a busy provider leads to a count in pieces.

**Test.** `TestAProbeThatFailsNeitherVouchesForAPromptNorLosesItsReply`.

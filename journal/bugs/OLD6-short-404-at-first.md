# OLD6: 10 s of 404 pays a claim that was just refused

Found by a tester of the stated limits. A primary that said 31 hours gave 404 for ten seconds, and the press paid a second claim.

**Cause.** A first hearing took any 404 for silence at once.

**Fix.** The policy keeps marks of the pages that were read, and those get a patience. An unknown page gets 30 s, if the others would make a report without it. Deriving the marks from the brief cost 27 allocations a question too many, so the subject carries them.

**Test.** `TestWhatWasReadStaysKnown`.

**Cost, and what is left.** A read and a write of the shelf for a question. A claim whose pages have truly expired waits once.

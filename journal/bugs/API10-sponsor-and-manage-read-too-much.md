# API10: a sponsor read a policy's terms, and a key without `read` made a public policy

A tester of the API found both.

**Cause.** Whoever asked a question could export it, and an export has the terms. Creation lacked the check that an amendment has.

**Fix.** An export takes the right to read the contract. Creation makes that check.

**Test.** `TestASponsorCannotExportAPolicysTerms` and `TestAKeyThatCannotReadMakesNoPublicPolicy`.

**Cost, and what was tried.** A sponsor still sees the result and the votes that it pays for, and cannot verify an export of them.

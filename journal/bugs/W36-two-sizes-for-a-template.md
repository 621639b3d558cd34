# W36: a template of the size that the API states is refused

**Found by** a comparison of the documents. It is open, and no fix has been tried.

**Cause.** A request may hold a template of 64 KiB, as API.md says. The parser takes 32 KiB, as CONTRACTS.md says.

**A cure** would raise `contract.MaxTemplate`. That doubles the price of the costliest template to 3.3 s of every node's time, so the true cost needs measuring first.

**Test.** `TestATemplateOfTheSizeThatTheAPIStatesIsTaken`, which is expected to fail.

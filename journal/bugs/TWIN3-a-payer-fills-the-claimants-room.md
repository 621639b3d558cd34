# TWIN3: a payer could fill the claimant's room in a policy's memory

**Found by** a tester of policies and appeals.

**How it showed.** A payer offered an edition on its own feeds, moved on with `keep`, and asked 14 questions. The holder's claim under the first edition then ended with the cause `forgotten`.

**Cause.** The network asked each question again in its own name, so their articles counted as a claimant's. And what was forgotten under one edition bound all.

**Fix.** What the network asks counts as the owner's, unless a claimant asked it first. Each of the latest four editions that have articles has its own rooms, and what it forgets binds no earlier one.

**Test.** `TestAPayerCannotFillItsClaimantsRoom`.

**Not taken.** A memory for each edition would let a move hide a correction.

**Cost.** A policy that has moved may keep up to four times as many addresses.

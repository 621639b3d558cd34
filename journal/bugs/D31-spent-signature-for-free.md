# D31: a lying validator could have one refused question parsed without limit

**Found by** an attack on the fix of [D8](D8-refused-then-taken.md).

**How it showed.** In an attack on the fix of [D8](D8-refused-then-taken.md), a question was refused, and its policy was then made. A validator carried 50,000 copies in one block, and every node checked and parsed them all.

**Cause.** A carrier in debt is still heard for a new question, since its application pays for that. One whose signature had been refused looked new, but was never taken, so nobody paid.

**Fix.** Such a request is not new.

**Test.** `TestAttackCarryingASpentSignatureForFree`.

**Cost.** One more look at the shelf, for a carrier that is in debt.

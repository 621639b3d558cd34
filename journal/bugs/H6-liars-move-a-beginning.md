# H6: liars moved a beginning that all the honest shared

**How it showed.** An incident that had been paid was paid again, with a beginning that only liars gave. Either they held the middle answer and left no honest one fit to lead, or they were most of those who answered during an outage.

**Cause.** The leader fell back to the middle answer, whatever its beginning. And a count whose beginning was not firm was taken as it stood when its hearing was given up.

**Fix.** If the leader lacks the median beginning, the count is taken again around the best supported answer that has it (`Counter.dated`). Every seat with the same ruling has a say in that median. A beginning that is not firm is taken only if everyone was called, the missing withhold and are no more than the liars, and it is the median (`Counter.Last`). `verify` now checks that too.

**Tests.** `TestLiarsMoveABeginningThatAllTheHonestShare`, `TestACountTakesNoBeginningFromLiars`, and two planted faults.

**Cost.** If honest validators divide almost evenly between two beginnings, and a third are away for the whole patience, the question ends as a fault. It used to be paid then. That log cannot be told from the attack's.

## Liars and one slip

An attack on that fix found two more ways.

- A beginning was firm once over a third gave it, or differed on it. Liars and one honest slip are that many. Their beginning passed in an outage, and with nobody away if honest numbers were spread so that only theirs passed.
- One liar could hold the median beginning between two honest ones, with a number that could not pass. If the others withheld, a clear claim ended undetermined.

A beginning is now firm on more seats than liars and slips could be. A bare third will do only if no more than a third are missing, and most seats do not give another beginning.
`Counter.Last` asks the same, and no longer for the median. The tests are `TestACountTakesNoBeginningFromLiarsAndOneSlip`, `TestACountIsNotVoidedByALiarWhoHoldsTheMedianBeginning` and a planted fault.
It costs a wait where honest validators differ on a beginning and over a third are away.

**Open, and no count can close it.** Among 400, let 134 give one beginning and 133 another, with 133 away. Either the 134 are liars and a slip, or those who are away are liars and the honest differ.
To pay moves the beginning in the first case, and to refuse voids a clear claim in the second. The count pays there, and refuses at 133 against 133.
`TestACountKnowsTheHonestBeginningWithAThirdMissing` shows both failures, and is expected to fail.

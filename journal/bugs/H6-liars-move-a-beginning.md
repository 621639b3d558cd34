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

Two more ways, with nobody away, are [H36](H36-liars-reveal-first.md) and [H38](H38-liars-answer-before-the-honest.md).

## Open, and no rule can close it

Among 400, let 134 give the beginning A and 133 the equivalent beginning B, while 133 stay away for the whole patience. Three casts can write that same log, each within the assumptions.

| those who give A | those who give B | those who are away | what is owed |
|---|---|---|---|
| honest | honest | liars | a payment, since every honest validator answers alike (promise 7) |
| 133 liars and a slip | honest | honest | the beginning B, or no answer |
| honest | liars | honest | the beginning A, or no answer |

The first row forces a payment, and the others then allow neither beginning. Waiting longer does not help, since liars can stay away for ever.

Nor does paying with both beginnings on record. Let a second claim come, on which all agree, and which is the same incident if the first began at B and a new one if at A. The second row forbids
paying it, the third demands it, and the log is again the same. Hearing the first claim anew needs pages that may be gone.

So a rule can only choose which row to fail. Never to pay in doubt would let the liars alone stop every claim whose honest beginnings divide between about a third and two thirds.
The count pays instead, unless the seats against some other beginning could all be liars. Liars then need nearly half of the honest away for the whole patience as well, and gain only where two incidents lie within the tolerance of the template's hours.
`TestACountKnowsTheHonestBeginningWithAThirdMissing` shows a failure on each side of that line, and is expected to fail.

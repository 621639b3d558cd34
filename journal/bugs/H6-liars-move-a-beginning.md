# H6: liars moved a beginning that all the honest shared

**How it showed.** An incident that had been paid was paid again, with a beginning that only liars gave. Either they held the middle answer and left no honest one fit to lead, or they were most of those who answered during an outage.

**Cause.** The leader fell back to the middle answer, whatever its beginning. And a count whose beginning was not firm was taken as it stood when its hearing was given up.

**Fix.** If the leader lacks the median beginning, the count is taken again around the best supported answer that has it (`Counter.dated`). Every seat with the same ruling has a say in that median. A beginning that is not firm is taken only if everyone was called, the missing withhold and are no more than the liars, and it is the median (`Counter.Last`). `verify` now checks that too.

**Tests.** `TestLiarsMoveABeginningThatAllTheHonestShare`, `TestACountTakesNoBeginningFromLiars`, and two planted faults.

**Cost.** If honest validators divide almost evenly between two beginnings, and a third are away for the whole patience, the question ends as a fault. It used to be paid then. That log cannot be told from the attack's.

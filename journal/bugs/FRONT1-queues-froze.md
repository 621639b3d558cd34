# FRONT1: the desk's Queues page froze, and looked current

**Found by** a tester of the desk.

**How it showed.** With eight or more claims to retry, the page stopped changing and gave no warning. A payer could miss its time to appeal.

**Cause.** A count from the node's totals is a BigInt, and the page added a Number to it. The error left `show` before that had set its next timer.

**Fix.** The count is converted. An error in drawing any page now raises the warning that it may be out of date, and the next refresh tries again.

**Cost.** Nothing.

**Test.** The story "a long queue is counted, or is told of" in `TestTheDeskStatesNothingFalse`.

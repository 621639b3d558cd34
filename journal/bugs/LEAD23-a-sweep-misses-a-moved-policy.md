# LEAD23: a sweep misses a moved policy whose booked renewal has another subject

Found by a tester of open leads.

- **Steps, expected, got:** A policy has `berth: north`, and a renewal booked for next month with `south`. Move it to a template whose prompt reads the berth. Sweep a twin at `north`. Expected a question on both, or a refusal of the move. The moved policy gets none, though it shows `north`. A claim by hand is paid 1,000.

**Cause.** A move let versions differ in a param that the new template fixes, and a policy is filed under its last.

**Fix.** The move must give it one value. A policy so moved under rules 3 needs such a move too.

**Test.** `TestAMoveNeedsOneValueOfEachParamThatItFixes`.

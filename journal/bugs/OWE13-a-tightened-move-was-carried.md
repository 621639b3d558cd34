# OWE13: a policy that rules 3 had moved to a tighter tolerance paid a settled shock again

**Found by** a tester of payments. Shocks at hours 0, 167 and 175 were one incident under a tolerance of 12 hours. After the move and an upgrade, the last was paid again.

**Cause.** PAY11 was mended by refusing such moves, and an upgrade carries those that were made.

**Fix.** A carried incident keeps every beginning that it had settled, and is looked for as far away as any earlier edition reached.
Keeping the whole of the old tolerance would have denied shocks that the move had made new incidents.

**Test.** `TestAMoveOfRules3ToATighterTolerancePaysNothingAgain`.

# G14: the published risk was not the worst case

**Found by** an independent review of the commands and their guides.

**How it showed.** Among 400 validators a wrong "no" was published as 1.2%, and could be 1.7%.

**Cause.** Only nobody and a third were tried as drawn last. Bars are whole numbers, so the worst lies between.

**Fix.** `Reach` tries every number. `tallyhall risk` and PROTOCOL.md give the same figures.

**Test.** `TestTheReachIsNotTheWorstCase`.

**Cost.** A node works out 134 sets of bars among 400, the first time that it is asked about a risk, and keeps them.

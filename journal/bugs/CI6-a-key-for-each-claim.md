# CI6: a question went over its budget of allocations

**Found by** CI: `TestAQuestionKeepsToItsBytesAndAllocations/joiners` measured 66.2 allocations against 66, where 65.6 had been.

**Cause.** No new allocation showed in the profiles. The rules' changes gave the simulator another log, whose timed part ends 4,070 questions for 3,793 asked, against 3,973 for 3,801. The budget had less slack than that, since a policy's memory made three keys for each claim.

**Fix.** The kernel reuses one buffer for the key of a policy's known pages. The test measures 65.2, and its budget, log and seed are as they were.

**A wrong guess.** LIFE6's update of the state for every payment was blamed first. It makes no more allocations for each payment.

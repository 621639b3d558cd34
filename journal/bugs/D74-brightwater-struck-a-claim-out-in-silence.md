# D74: Brightwater struck an earlier run's claim out in silence

**Found by** an independent tester of the clients, on real nodes.

**How it showed.** `claim mon.csv` was stopped while the network was paused. After Ctrl-C it even exited with 0. The next day's run sent Monday's claim, got a refusal, struck it out, said nothing and exited with 0.

**Cause.** Refusals were told only at the end of a run, and only for rows of that run's file. Every error after Ctrl-C was hidden.

**Fix.** Each refusal is told before the books hear of it, so a run that dies hides none either. `claim` exits with 1 if an earlier run's claim is refused. Only `follow` takes Ctrl-C for a proper end.

**Test.** `TestAnEarlierRunsClaimIsNotStruckOutInSilence`.

**Cost.** A refused row of the present file is told twice: at once, and by its number at the end.

# Where the time goes at 400

## The questions, written before the first run

Rules 5 have never run at full size, and no earlier run measured how a machine's time divides. One machine cannot show these:

1. What is the p99 of `peak` under rules 5, before any work on speed?
2. How do the validators differ at each stage of a block, and why are the last ones last?
3. How much of a machine's time goes to computing, to sending, to the disk and to waiting?

The smallest cluster that answers them is the target's own: 400 validators on 100 machines of 8 cores.

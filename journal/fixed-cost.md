# What a block costs, whatever it holds

**Problem.** Among 400 real validators each block cost a validator about 90 ms of processor, however empty it was. At a step of 0.3 s that is a third of a core.
The aim was 50 ms, with CometBFT's state machine unmodified. The time of the two rounds of votes counts too, since it is part of every step.

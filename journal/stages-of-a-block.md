# The stages of a block

Two traced runs at 400 recorded when each validator reached each stage of each block ([the questions](where-the-time-goes.md#a-trace-of-each-block)).
In one place, 5% of the rounds failed, and cost 8% of all time. Chunks that were stuck behind slow relays cost a block 25 ms, and 55 ms in three regions. There a block took 0.46 s once proposers did not wait, of which distance explains 0.27 s.

So a failed first round now ends in one wave of votes, a second stopped proposer is passed over soon, and a stalled chunk is asked for sooner.

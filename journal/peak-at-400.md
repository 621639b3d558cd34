# The peak on 400 real validators, after the rewrite

**The questions, written before the first run.** One machine shows what a question and a block cost one node. It cannot show these:

1. How long does a block of about 1 MB take among 400, now that it is striped and its votes are checked in groups? A rig of emulated peers was wrong about this before.
2. Do the hall, the log and the desk together fit in a validator's two cores at 2,500 questions a second, on the slowest machines too? If not, which is largest?
3. What pace do real validators state, and what share of it can they keep up?

**The smallest cluster** is the target's own: 400 validators on 100 machines of 8 cores. The log's cost grows with the validators, and 200 have passed before where 400 failed.

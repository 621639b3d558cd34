# A block's bytes travel ahead of it

## The problem

Among 400 real validators a block took 0.13 s, and 0.38 s more for each megabyte ([closing the loop](closing-the-loop.md)). Its stages ran in series.

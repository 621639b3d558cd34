# Ending a long window

## The problem

Every benchmark had a window of 5 s, and the default is two hours. With 2.16 million questions open and windows ending, a question took 207 µs of the hall's goroutine, against 67.
Each was read from the shelf and decoded there, and so was the next on its docket, only to learn its deadline. With the shelf out of the system's cache, a node ended 2,050 a second.

## What changed

| change | what it takes off the hall's goroutine |
|---|---|
| A block's rehearsal reads the dockets that will be due, their questions and their contracts, and builds the cases. It uses up to 32 goroutines, so that a cold disk has many reads under way | four reads and three decodings for each question |
| It also reads the docket of each question that the last block asked | one read when that is accepted |
| A question's place says when its window ends | the second question, which is now not read at all |
| A contract that follows its docket to the shelf stays decoded until the block ends | its decoding, five or six times over, for notices, entries and results |

The last was not planned. The first profile after the other three had 20 of 58 µs in `Books.Peek`.

What is read ahead is dropped when its row is loaded, and no row changes otherwise. The test of restarts runs a hall that reads nothing ahead beside replicas that do.

## Measured

`BenchmarkWindows` runs two replicas in one process, by turns, at 2,000 questions a block. One has a window of 5 s. The other has two million open, and the system forgets its shelf's files before each block.
Each figure is in µs a question, and spans six turns. The machine was busy, and more so for the first row, so the thread's own time is the fairer column.

| | deciding, by the clock | its own thread's time | rehearsing, by the clock |
|---|---|---|---|
| two million open, without the changes above | 318 to 509 | 204 to 250 | 15 to 34 |
| two million open, with them | 40 to 59 | 35 to 53 | 63 to 100 |
| a window of 5 s | 21 to 30 | 19 to 27 | 6 to 27 |

So the serial time fell from ten times that of a short window to 1.8 times, where the aim was 1.3. The changes were not timed apart, but for the last, whose 20 µs are from a profile.
This benchmark has few votes and no signatures to check, so its short window is as cheap as one can be. A node that is behind has no time to rehearse, and then waits for that column too.

**On real processes the miss is larger.** Four validators and their load had one machine of 8 hyperthreads to themselves, in one run, at 2,500 questions a second. The window was 5 s and then 800 s.
Each row spans periods of 30 s. For the last, the system forgot one validator's shelf five times a second.

| | ended a second | serial µs a question | CPU µs a question | p99 wait for acceptance |
|---|---|---|---|---|
| a window of 5 s | 2,493 to 2,508 | 77 to 88 | 256 to 330 | 0.8 s |
| filling, up to two million | | 64 to 88 | | 0.7 to 1.3 s |
| two million, ending | 2,330 to 2,506 | 158 to 215 | 472 to 620 | 2.1 to 6.4 s |
| the same, with a cold shelf | 2,457 to 2,495 | 183 and 242 | 545 and 627 | 2.1 and 2.6 s |

It kept up for two minutes, but the machine was then full. The waits were still rising, a node was four blocks behind, and the last minute had 5,900 answers of 503. So the run does not show that it would have held for an hour.
The serial time is 1.9 to 2.9 times that of a short window. We did not trace why that is worse than in one process. Our guess is that a block among four validators on one machine is decided before its rehearsal ends, so that the hall waits for the reading after all.
Reading one block further ahead, while the hall is idle, would then cure it. The store took 2.0 GB.

What is left besides is writing. By a profile with 160,000 open, the 16 µs between the two were 5 for about 14 changed rows, 3 for encoding questions, dockets and contracts, 1 for the classes' sums, and the rest for memory and for hearings that are no longer shared once decoded.
To go lower, the shelf's changes would have to be applied beside the hall.

## The limits that 14 million would meet

- **The filter was dropped** at 16.8 million keys, which is 8 million questions, and each new id then cost a read of the disk. It now grows to 256 MB, and only lets more through after that. Its keys are counted before it is built, since a list of their hashes took four times its size.
- **Summing a checkpoint's changes** reads each row that they replace, and did so one at a time. An ended question's id lies at a random place in a table of 600 MB. There is now one reader for each 512 MB of shelf. Small shelves keep one, since all nodes sum at the same moment.
- **A donor gave up after an hour.** It now also allows a second for each megabyte that it has to send.

None of these was run at 14 million.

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

## The limits that 14 million would meet

- **The filter was dropped** at 16.8 million keys, which is 8 million questions, and each new id then cost a read of the disk. It now grows to 256 MB, and only lets more through after that. Its keys are counted before it is built, since a list of their hashes took four times its size.
- **Summing a checkpoint's changes** reads each row that they replace, and did so one at a time. An ended question's id lies at a random place in a table of 600 MB. There is now one reader for each 512 MB of shelf. Small shelves keep one, since all nodes sum at the same moment.

# The lab at a million policies, and what it takes from a run

## Catastrophes

**The problem.** The lab kept every policy in memory, in every shard and every liar, and sent about 120 bytes for each question to the merge. A million policies would take half a gigabyte
in each such process. The largest payer's 70,000 payments would take 8 MB, where a machine can hand back 650 kB.

- **A watched policy is drawn from its number,** and its id is that number, scrambled. Nothing is kept.
- **A payer's claims are checked where they are received.** Its stream has every result on its policies, so that shard can replay them, and hands on only counts.
  Splitting a payer among shards would have spread the work, but no real payer's stream is split.
- **Votes are counted again for about 3,000 struck policies.** Thousands share each hearing, and a record takes milliseconds. Every result is still proved, replayed and compared among the nodes.
- **`sim` loads watched policies while its validators run,** since a watch begins its checks at once. If the time that it allowed was too short, it begins again with more.

The whole book ran once on four validators in two shards, on a machine with three to five times as much work as cores. It loaded in 120 s, and each part took 55 kB.
There was no violation and no wrong payment, but 28,960 of 251,912 payments came after the run's 160 s. The receivers used a tenth of a core, so they were not the limit.

**Our mistakes.** With several payers, the first may not read the others' results, and the comparison of nodes silently covered only its own. It now reads as the claimant, and a test counts what was compared.
The world's clock also ran during the set-up, so a slow one would have let the news break early. It now stands still.

## The world

Among 400 it took half a core of each machine. These are microseconds of its CPU for a page and its model call, at 1,100 a second from four readers. They are three runs by turns, on that busy machine, and each row adds to the one above.

| | | kept |
|---|---|---|
| before | 484, 317, 308 | |
| model calls wait as timers, on a small HTTP/2 server of the world's own | 341, 210, 245 | yes |
| a request's fixed part is decoded once | 288, 183, 173 | yes |
| replies fall due together, every 20 ms | 165, 166, 170 | no |

So it costs 0.58 of what it did. Among 400, with all four rows, it took 0.23 of a core during the story, against 0.49 at three quarters of that load. The last row gained little but in the first, noisy run, and it changes the latencies that a scenario asks for.
Another scheduler of frames would have spared us the server, but the library has deprecated those. What is left is mostly system calls and `net/http` for the pages. Those calls alone, the floor, are over a quarter of it.

## Saving passages

A trace among 400 showed 53 syncs a second from the desk, where its CPU profile showed almost nothing. Each save touched seven files of 8,192 hearings, and slowed the log's own syncs.
A file now spans hearings in proportion to the founders, 204,800 among 400. One fixed, larger span would have had a small network read tens of megabytes for each passage after a restart.
By arithmetic a save now syncs about 1.3 files. We have not measured that among 400.

## What we left

- **The load** is the SDK at its defaults, with a flat profile. We only turned off TCP's probes on its idle connections, and did not measure that. On a slow machine it cancelled 1.7 requests a question, and dialling again was 12% of its CPU.
- **A validator's page** stays at [0.52 to 0.64](cost-of-a-page.md) of the last release's cost. Among 400 it is about 0.17 of a core, with a flat profile. The largest single item that we could have removed was the download's buffer, at 3%, and the reader's strings point into that.
- **After a peak's drain among 400, checking took 44 s, and now 16,** in one run each. Three pages of a node's results are now read at once, and digested without formatting. Nodes changed meanwhile too, so that gain is not known by itself.
  Reading only a sample would be a weaker check. The set-up takes 18 s, and the rest is the scenario's own drain.

## Faults from outside

A bare shard now keeps time zero in its logbook, so a run that will lose power can begin `--early`. A partition needs nothing new, but the checker holds it against a network when a question gives up on a fault
that the scenario does not have. `--outside-faults` tells it of those. A machine with clients still may not lose power, since the record of what they were told would go with it.

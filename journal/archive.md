# An archive that nobody need trust

**The problem.** Insurers keep claim files for six years. A validator kept every result, at 400 bytes or more, and dropped the votes after 30 days. A wiped node copied all history before it voted, at 48 s a million.
The aims, with 30 million results: 32 bytes of disk for an archived question, costs within 1.2 times those with 100,000, flat memory, and a vote within two minutes of a wipe.

## The choices

These were settled by reasoning and arithmetic, unless a measurement is given.

**Packs, not copies of segments.** Segments' files differ from node to node, and their lists lie in Pebble. A pack is written again from the history alone, by the same writer, with its keys inside. So validators
make the same bytes, and a shared archive has one copy. It costs 19 µs a question without notices, and about 12% of a small network's CPU with them, a third of that for decoding the notices.

**Trust is a digest, and a signature of it.** Seals prove results, but not that a list is whole. So a node keeps each pack's digest, and leaves a signed copy in the archive for when it has lost its disk.
To seal the packs would have cost every network CPU, with an archive or without, and made a compressor's output part of the rules.

**Copy early, and drop late.** If packs were copied only once old, a wiped node would get a week of history from its peers. Now it gets at most one pack's.

**A repeated key, in 46 bits.** The hall must tell a repeat from a reused key, and 32 bytes leave no room for a digest beside the id.

| option | why not |
|---|---|
| ask the archive | it would hold up blocks |
| a short hash | an asker could grind two requests with one hash, and a lying carrier get it a sealed receipt for the second |
| no receipt for old repeats | the SDKs demand one |
| **a MAC under each node's own secret** | chosen: it can only be guessed at, and no rule changes. A wiped node must then read whole digests, 56 bytes an id, from the archive and not from a peer |

An entry grew from 24 bytes to 28, and pages went from 89% full to 96%, so an id takes 29.3 bytes where it took 27. Nodes with no archive pay that too, or they could not turn one on later.

**Lists.** A key for each result takes about 10 bytes. A filter for each pack takes 2, but a lookup would try millions of them. A chain through the packs needs a read for each link.
So the disk has one row for each contract, with two bytes for each pack that has results of it, and a lookup halves those. That needs ranks to rise from pack to pack. We had guessed that they do, but an undetermined question
can give up its position early. Those keys stay on the disk.

**One cursor** joins the disk's keys to the archive's, so every reader works unchanged. A test holds all of them to their answers from before the move. The hall's view of the store cannot reach the archive at all.

**minio-go** adds 3.4 MB to a program of 110. We tried no other library.

## What failed

- After a recovery from a backup, wiped nodes took packs from above the only checkpoint that was left, and waited for ever. They now ask a donor for its checkpoint's sealed label first, and stay below it.
- The first rejoin took 160 s, and 215 s of CPU: 32% for the sum of ids, 21% for Pebble's compactions of 28 million appends, and 18% for merging tables two at a time. Lists are now gathered in memory, and tables merged sixteen at a time.
  The two were not timed apart.
- Taken by turns in windows of 20 s, a claim cost 1.15, 1.34, 1.29 and 1.20 times as much with the long history. A pack is made once a minute, so windows that short do not get equal shares of that. They are now a minute, side by side.

## Measured

`BenchmarkArchive`: two networks of four real validators, with `GOMAXPROCS=4`, a folder each, and 500 claims a second. The old results are spread evenly over a million policies, which is hard on the lists.
The machine had three to five times as much work as its 32 cores. The histories were made before the last change to the votes' format, so the runs had the hall of that time.

| | 100,000 results | 30 million | ratio |
|---|---|---|---|
| disk for an archived question | | 31.5 bytes: 29.3 of ids, 2.2 of lists | |
| a validator's CPU for a claim, µs | 368, 380, 396, 407 | 457, 437, 481, 458 | 1.24, 1.15, 1.21, 1.13 |
| for a recent read, µs | 908, 1,150, 1,344, 1,366 | 1,104, 1,300, 1,918, 1,224 | 1.22, 1.13, 1.43, 0.90 |
| its memory, MB | 336, 394, 425, 477 | 333, 417, 486, 510 | 0.99 to 1.14 |
| from a wipe to a vote, under that load, s | 6.0, 4.5, 5.4 | 100, 118, 102 | |

Both costs average 1.18 or less, and **half of the runs miss 1.2.** By a profile, the scrub of the index takes 2.5% and its lookups 2.4%; the rest of the gap was not traced. Memory grew alike in both, and had not levelled in these five minutes.
A rejoin took 158 to 171 s of CPU, against a floor of about 60. Just after one, the store held up to 44 bytes a result, until its tables were merged. A real claim that shares a hearing took about 400 bytes of archive, events included.

The test that kills validators and SeaweedFS passes with its 30 s of faults, under the race detector too. With 100 s under the race detector it twice ran out of time in its last reads, with no wrong answer; the second time it had 70 s more.

## Left

- A rejoin still grows with the number of ids. The floor is their sum, at about 2 µs each. A year of the peak would take most of a day on four cores; restoring a backup is the quick way there.
- A newcomer whose archive has no marks that it can trust copies all history from peers.
- If the only archive loses a pack, no wiped node can rejoin. Peers have every id, but their tags are of no use under another secret.
- Nodes do not repair a dropped pack from each other's archives. An operator copies the file.
- An index that outgrows the page cache was not measured, nor any distant bucket.

# Keeping a block: a pipeline, segments, and an index of ids

**The problem.** After the hall, a question cost about 130 µs at 10c770f6: encoding by reflection, hashing, Pebble's compactions, and checkpoints. A joiner encoded and hashed its whole hearing.
All of it but the compactions ran on the goroutine that decides. Looking up a new id got five times slower past 17 million results, where Pebble's filters left the cache. The aim was 25 µs and 1,750 bytes.

## What each change gained

`BenchmarkQuestion`, seconds 14 to 30 among 400 validators, three runs by turns on a machine with twice as much work as cores. The figures are µs of CPU a question, from profiles, for
encoding, hashing, looking up, storing and compacting. They leave out checkpoints and the collector. The rows were measured on the votes of before they were packed more tightly.

| change | peak | joiner | bytes kept, peak | bytes written, peak; joiner |
|---|---|---|---|---|
| the library's encoder, all in Pebble | 79, 91, 70 | 105, 93, 95 | 1,600 | 3,200 to 3,900; 2,900 |
| a compiled encoder | 68, 51, 58 | 86, 87, 77 | 1,600 | the same |
| segments, hearings by digest, the index of ids | 43, 54, 48 | 40, 41, 38 | 1,334 | 1,872; 783 |

| later changes, at the peak | before | after |
|---|---|---|
| a block's buffers are used again | 49, 51, 36 | 35, 36, 30; and 3,500 fewer bytes allocated |
| checkpoints in S2, not zstd (checkpoints alone, and not by turns) | 12, 8, 9 | 4, 4, 4 |

So keeping costs 34 to 40 µs with checkpoints, and **the aim of 25 is missed.** The floor is about 10: SHA-256 of 3 kB and the tree take 3, S2 takes 3, the write 2, and the sum of ids 2.
The rest is mostly cache misses, since a question has lain untouched for its whole window. Segments and hearings by digest were not timed apart. The peak shares few hearings, so it shows the first, and the joiner both.

The pipeline saves no CPU. It takes the store's third of that work off the deciding goroutine.

## The choices

**A compiled encoder, not one written by hand.** Some twenty structs are sealed, and they were changing. A field left out of a hand-written encoder would go unsealed. The compiled one needs `unsafe`, only reads, and is
held to the library's bytes on random values. Checkpoints and the shelf gain from it too.

**The root stays with deciding.** The next block's seals are signatures of it, and its draws need those. To run it beside the next block would mean guessing.

**A head that names its hearings.** `record_digest` is still the hash of `encoded`, so an earlier client checks it as before, and old records need no other rule. A leaf for each hearing would have needed a second proof in every export.

**Segments are spans of heights,** so all nodes cut them alike with no new state. Their files differ, since a restart or a backup begins a new one. Appending after a restart would need truncation, and a backup that shares
the file would then be cut too. Nothing is synced for a block: a hook syncs the segments before Pebble makes a table, which is the only way that a key becomes durable.

**Ids are in hash tables, with no filters.** A year of the peak would need 100 GB of filters. Sorted runs need fences in memory, or over two reads each. A table whose pages are nine tenths full needs neither, at 27 bytes an id.
Ids are enciphered first, since an asker could grind them onto one page. `BenchmarkNewIDs`, once, with the files in memory:

| ids, in millions | 1 | 10 | 20 | 50 |
|---|---|---|---|---|
| to find that one is new, µs | 2.8 | 7.0 | 3.5 | 6.4 |
| to add one, merges included, µs | 1.1 | 1.5 | 1.9 | 1.7 |

Once the tables outgrow the page cache, each costs a read of the disk. That was not measured.

**The ids are sealed by a sum, not a chain.** A chain is cheaper, but can be checked only in the order of ending, which a node that has dropped its segments no longer knows.

## What 400 validators showed

- We had guessed that lookups which find something are rare. In an overload most appeals come late, and each cost the hall a frame: a sixth of its time. The last half million locations are now in memory, and appeals are looked up in the rehearsal.
- zstd took 1.3 s for a checkpoint of 89 MB.
- In three traces, deciding never waited for the store. A stall of 5 s was the scenario's pause.

A node that was behind had once reached 6 GB. It held few blocks even then. By reading, it could hold up to four encoded checkpoints and all its stale tasks, and both are now bounded. We did not reproduce that run.

## Left

- Taking a checkpoint still copies the open questions between two blocks, after the duties have left. That was 64 ms for 18,000, before the kernel packed them.
- The lists by contract and by owner follow from the segments, and lie in Pebble. An archive must write those of a span beside it, or keep them locally, which would pass 32 bytes a question.
- A snapshot still brings every result. The sum of ids is checked only by the scrub.
- An upgrade writes the history again, where it once shared the files. Old records keep their hearings inside them, so shared ones take more room until they expire.

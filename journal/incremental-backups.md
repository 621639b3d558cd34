# Backups and scrubs that keep up

**The problem.** A backup checked and copied all history again, on one core. It took 20 s with 240,000 results and 297 s with 2.7 million, so a daily backup would have outlasted its day after five days of the peak.
The background scrub did the same check, about 100 µs a result, on a hundredth of a core. It fell behind at 100 questions a second.

## Backups

| option | why not |
|---|---|
| a chain of files, each with the changes since the last | A restore needs every link, and nothing can be dropped when history moves to the archive. |
| one file, with its parts in a folder beside it | Scripts that copy the one file away would keep a backup that does not restore. |
| **a folder, if the operator names one** | Chosen. A file is still whole by itself. |

Segments, tables of ids and Pebble's tables are written once, so each becomes a *part*. A part is known by its file's name, size and time of change, as in `rsync`. A hash would have to read all history.
The passphrase takes most of a second to stretch, so each part has a random key, which only the encrypted backup holds.

**"Saved" must still mean that it restores.** A later backup therefore checks:

- the checkpoint, the shelf and the log in full, since those are the present state;
- every height that has a frame in a new file, thoroughly, against its seal and the indexes;
- the checksums of new tables, and the sum of all ids if over half of them are in new tables;
- that no file is gone which a key still finds. Otherwise the backup would drop its own good copy of a segment that the node had lost;
- that each earlier part is there and untouched, and about 256 MB of them, drawn at random, byte by byte.

We first checked whole spans of 4,096 heights. That would have checked up to 25 minutes of the peak twice, and the keys say exactly which heights are new.
To find those it reads one key for each frame on the disk, which is about a twentieth of the results. That part still grows with the history on the disk, but an archive bounds it.

## The scrub

Its thorough check looked each result up in three indexes, and read its frame again for each. It now reads each frame once, holds every result to its leaf, and opens one in 64. Every byte still meets its checksum.
The lookups are there to find a database that has forgotten a file. That loses thousands of keys, so a sample finds it. A store's first 20,000 results are all opened, and so are all of them when a backup has met damage.

That was not enough for a hundredth of a core, which gives the peak 5 µs a result. So the share now follows the load, at 15 µs for each new result, which is 3% of a core at the peak.
That is about 1.5% more CPU for a validator, while a pass is under way. A pass over a history that took a week at the peak takes about half a week.

## Measured

`BenchmarkYearsOfBackups` has four real validators on four cores, which other work kept more than full. Their made-up history has vote records, and lies in memory. The node that is backed up is running.

| | 1 million results | 10 million |
|---|---|---|
| the first backup into a folder | 31 s, 277 MB | 739 s, 2.8 GB |
| each later one, after 10,000 more claims | 1.3, 2.0 and 2.3 s | 5.4, 2.9 and 3.6 s |
| a scrub, for each result | 7.4 µs | 7.6 µs |

The larger ran while the machine was two or three times as busy, as its first backup shows. So the later ones do not say exactly how much still grows with history, but that is at most a few seconds for ten million.
The first backup is dear, at 30 to 70 µs a result, and nearly all of that is its check.

## Left

- A flipped bit in an old part of a large folder is found only by chance, or by a restore. The node's own copy is then still there to back up again.
- The database's compactions and the merges of ids rewrite old entries, and those files are copied again. Now and then that is the whole index of ids.
- If the store is on another disk than `data/`, a running node must copy its files to stage them, and they then all look new.

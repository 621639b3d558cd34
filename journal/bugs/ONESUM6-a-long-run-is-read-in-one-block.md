# ONESUM6: a long run of losses is read and stored within one block

**Open. Found by** measuring what the fix of [ONESUM4](ONESUM4-a-payer-is-its-own-holder.md) leaves.

**How it shows.** A payer invents losses through its own holder, claimant or watch, and joins them with one vague loss. Each claim on that policy then holds up a block for a time in proportion to the run. `BenchmarkALongRun` in `accounts` gave these, on a busy machine.

| entries in the run | to accept an answer on a watched policy | a claim's longest turn |
|---|---|---|
| 20,000 | 12 ms | 13 ms |
| 80,000 | 63 ms | 48 ms |

So a second takes about 1.5 million entries. A holder asks 20 questions an hour, and would need eight years at one entry each. A claimant is not held to that pace, and a loss near many changes of terms can add an entry for each.

**Cause.** A run is one row on the shelf, so it is decoded, sorted and encoded whole, and a turn cannot pause within that. Three things read it outside any turn: the ruling on a later part, the `Begun` of a new question, and a watch's outlook.
They can also take a pass for each version, or for each entry that the finding adds. That was reasoned about, and not measured.

**What might mend it.** Store a run in pages, and write the new pages during the turns. That is not enough by itself, since a payer can put any number of losses within the hours of one moment. The three readers would each need a way to go on from a part of those, and a watch must miss no loss through that.

**Test.** `TestALongerRunTakesNoMoreOfOneBlock` is expected to fail.

# Catching up after a restart

**Problem.** At the peak, a validator that was killed for 20 s took from one to over three minutes to catch up, and the network
collapsed meanwhile ([losing a tenth](losing-a-tenth.md)). Its checkpoint was 11 to 71 s old, it replayed all of that at the price of a
new block, and new blocks took up about half of its time as they came. The aim was 10 s.

`go test ./internal/lab/sim -run - -bench RestartAtPeak -benchtime 1x -cpu 3` stops one real replica on a full-size log, in the story,
and starts it 20 s later. One run each, on a busy shared machine; the second has a slightly faster hall.

| | a checkpoint for each of its own size in log | for twice its size (chosen) |
|---|---|---|
| the checkpoint's age at the crash, which is luck | 6 s | 24 s |
| open the store and restore | 1.0 s | 1.0 s |
| replay what the store had | 1.2 s | 4.1 s |
| apply the 20 s that were missed | 7.8 s | 6.5 s |

The log goes on meanwhile, and takes a third of the node's time. By arithmetic, the second column is thus current after 17 s, and after
13 s with the first column's luck. **That misses the aim.** The same sum for the old code, at 121 ms a block and an age of 41 s, is about 50 s.
The benchmark leaves out the start of the process, and fetching the blocks, which goes on beside the replay.

With ten real validators, `faults.yaml` had 14 restarts, which caught up in 0.9 to 5.8 s, and no violation.

**A replay checks nothing twice.** The store is ahead of the checkpoint, and notes each block in which no signature or share proved false.
For such a block a replica only runs the hall: seals and the results' leaves come from the store, and nothing is written. Its receipts, tally
and checkpoint digest must still match what is stored. Any other block is replayed in full, since blame is an input of the hall. A replay
runs at five or six times the log's speed, and a new block at three.

**Checkpoints follow the log's bytes,** as well as the clock: one is due when the log has grown by twice the last one's size, and by 32 MB.
Its digest is sealed 3 s later, not 10. One costs about a second of CPU at the peak, so the first column's rule took about 7% of a core, all the time,
to save two seconds or so after a crash. The second halves that cost.

**A node that is behind keeps to itself.** It inspects on one core, which is enough to stay ahead of the hall, and previews no proposals. It
used to take duties again as soon as it was within 30 blocks, and so hover there, judging ballots that were long decided. It now waits until it is
within 3. Past 12 blocks it turns a submission away at once, where the client used to wait for it in vain.

**Not built.** A peer's checkpoint is on average nearly as old as the crash, and the results since the crash would have to come with
it, so a snapshot saves little after 20 s. It would after several minutes, but is still fetched only when the log has been pruned. Storing one block
while rehearsing the next would save about a tenth. The rest is the hall itself, at 50 ms a block.

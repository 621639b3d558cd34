# Damaged data

**The problem.** An independent review flipped one bit in the manifest of a node's store, the file that lists its tables. The node
started, said that it was ready, and gave 404 for claims that were final. Checksums had not failed. Pebble takes a bad record at
the end of a manifest for a write that a loss of power cut short, and opens the database as it was before. Our rule, that a checkpoint
is durable only after all that came before it, was never checked when the two were read back. Damage that checksums did find stopped
the node until a person removed the directory.

**What to check against.** A mark of our own in the database would have caught this one case. The seals already say more: each covers
its results, their count and the seal before, and a checkpoint carries the proof of its own height. So at a start the node checks
the checkpoint's proof and digest, and that one height. Since the store is written in order, one that has gone back fails that test. A slow pass
then checks every height, result, index entry and vote record, and reads every block of the log. We did not check everything at a start: the
time would grow with the history, and a damaged byte cannot be served meanwhile, because every read has a checksum.

`TestDamageToAnyFileIsFoundOrHarmless` harms each file in six ways. With the check at the start taken out, the flipped manifest
leaves 4 results of 9, and no error.

**How to start again.** The hall can meet the damage in the middle of a block, while it holds its lock, and a Pebble database that has
failed cannot always be closed. Unwinding both inside the process would be a second way to stop, and seldom run. So the node writes a mark in the
damaged directory and executes itself afresh. Its process id stays, so it needs no supervisor, and the start after that is the ordinary one.

**Which errors are damage.** Not those where the system refused a call, such as a full disk: starting afresh there would throw away good
data. And the directory is moved, not deleted, until the node has caught up. If a fault of ours ever made every node find damage at once,
deleting would end the network's history. The store and the log are set aside apart, since the log holds what the node has signed.

The file `data/format` held a bare `1`, and one flipped bit made it another release's, which the node refuses to touch. It now has a checksum.

**What a sweep found.** Harming every file of the log at many random places showed that Pebble 2.1.7 itself panics while it reports a damaged file
of large values, which is where nearly all of a busy log's bytes are. Other damage there gave an empty block, with the error kept for a `Close` that we did not check. The log now takes both for damage. The index of the parties' statements
had Pebble's default, which ends the process; it is now made again from its file. The few cases that we had chosen by hand met none of these.

**Measured.** The review's script now finds the claim final at every look, and the node whole again 0.4 s after it found the damage.
In `bench` at 10 validators, with one `corrupt` event every 8 s for twelve in all, there was no violation, and each node caught up
in 0.3 to 1.1 s. Those stores were tiny. A large one takes as long as [a wiped node](snapshots.md#a-million-results).

**Left.** One bit costs a whole database; fetching only the damaged heights would be quicker, but not safe for a damaged index of files.
A log that is set aside is a lost disk, so a third of them at once need the operators.

# Proving what is open

**Problem.** An open question and a refusal had no proof, so the SDKs believed them only from over a third of their nodes. Among 400 that was 136 requests and 16 blocks, which is longer than
the lab's appeal window. The benchmark hid it by taking one node's word.

To seal an accepted answer is not enough. A liar could show that seal after the answer was overturned, or had become final. A reader needs to know that the answer stood **during its call**.

| option | cost to every validator | verdict |
|---|---|---|
| seal each notice, and trust the reader's clock for its age | nothing new | It trusts clocks, and says nothing of a question that has not changed lately |
| put each read on the log, and seal its reply | about 3 µs and 16 bytes a read, by estimate | The least code. But reads would no longer spread over the nodes, and a client that polls would slow them all |
| have 13 random nodes sign each reply | 13 packets a read | Packets are dear |
| a sealed tree of all open questions | 48 bytes of memory and of checkpoint for each | Millions may wait on the shelf |
| **a sealed tree of the last 131,072, and a look on the log for the others** | 3 to 6 µs a question, off the hall's goroutine | Chosen |

Only the last was built. Its cost is from three profiles of the joiners' log at 400: 6.1, 3.0 and 4.0 µs, of about 125. The floor is two encodings and hashes of an entry, about 1.5 µs. The rest is branches, about nine a question.
On 400 real validators at the peak it was dearer: 0.023 and 0.030 core on two nodes, or 2% of each, which is 9 to 12 µs a question. Serving HTTP took 0.03 to 0.04 core there, with the SDK's defaults.

**News is shown by a challenge.** A reader gives 16 random bytes, and its node puts one digest for up to 32 readers beside the nonce that it sent anyway. The seal of that block covers the digest.
A wait sends its challenge at the start, so the proof follows the acceptance by one seal. That is no later than the second nonce which it replaces.

**Deadlines are sealed by the network's clock,** and each height seals that clock. An entry with dates would have had to change in every block after an outage.

**The tree is grafted on,** as one leaf of its height. So its proofs are ordinary ones with a longer path, the SDKs needed no new Merkle code, and history grows by 32 bytes a height.
A validator's digest of challenges is a statement, and never a subtree: it could otherwise graft on whatever it liked.

**A refusal is sealed for one signature,** so it cannot be replayed against the next call. Only a final one is. An appeal that was taken is refused too once its question has ended, and that must never be sealed.
Bad arguments are still refused by witnesses, since a carrier of those is charged as a forger. They wait for no block.

## Measured

The Go SDK listed 400 names for the seven real validators of a dev cluster, with blocks of 0.12 s. These are medians of three calls, against 10c770f6 on the same busy machine.

| requests, blocks | before | now | by which change |
|---|---|---|---|
| read an accepted question | 136, 16 | **1, 3** | the register |
| read one that was never asked | 136, 16 | 1, 2 | a look |
| ask on no contract | 136, 18 | 1, 3 | sealed refusals |
| ask under a used key | 136, 16 | 1, 5 | the same |
| ask with a statement | 138, 30 | 13, 6 | 13 copies came earlier. Twelve now go at once, and get the first one's receipt |
| appeal with a reason | 136, 24 | 13, 8 | the same, and its receipt now proves its status |
| read statements | 136, 16 | 136, 7 | where no node could prove more, all witnesses are asked at once |
| ask with bad arguments | 136, 0 | 136, 0 | |
| read a contract | 1, 2 | 1, 3 | It is one node's word, as before |

We aimed at five blocks for a statement. A node that gets a copy still waits for a nonce, or one that lags would show a status going backward.

**Price.** The benchmark's appeals now go to 13 nodes, and each of those calls the owner's three keepers. At the peak that is about 2,000 calls a second at each keeper, by arithmetic.
A read of an open question has its block sealed, even on an idle network. If a recovery gives up sealed heights, a liar can show their entries until the log has passed them again, as it can their results.

## Copies

A review of the first-receipt rule found three faults, which are mended. It covered only appeals, so each copy of a statement went on the log. A copy was charged to the node's ration of repeats though it was never carried,
and among 400 the peak's appeals would have used that up. And after two nonces without a seal it carried the copy, just when the log was slowest.

An appeal still goes to another node each second until one has a receipt, and a copy is carried if the first has yet to land there. We kept that. A node could hold its copy back on seeing another's offer,
but a liar's offer that never lands would then cost a step of the window. A copy is 200 bytes.

## Every interface

Seconds on that dev cluster, one run each, with a load average near 90 on 32 cores. An arrow shows a change.

| | HTTP | command | Go | Python | TypeScript |
|---|---|---|---|---|---|
| one ask | | 0.36 | 0.41 | 0.35 | 0.42 |
| read one open question; one ended | ; 0.002 | ; 0.05 | 0.27 | 0.37 | 0.37 |
| 10,000 asks | | | 2.7 | 5.5 | 11.7 → 5.0 |
| 40,000 policies | | | 9.0 | 16.5 | 8.6 |
| stream 10,000 results | | | | 1.5 | 7.1 → 4.1 |
| list 10,000 questions | 0.7 for 30,000, as CSV | 8.1 | **48 → 8.2** | 10.6 | **51 → 9.1** |
| list 10,000 contracts | 0.23 a page | 2.6 | | 2.3 | **24 → 3.1** |

Lists were the worst. Go and TypeScript asked for pages of 100, and each page waits for the log. They now ask for 1,000, and read up to 128 changed questions again at once.
TypeScript allocated a buffer for each part of each hash: without that, 10,000 asks take 3.5 s of CPU, in place of 6.4.

Left: other nodes join a wait after 3 s, so the benchmark cancels about 1.4 requests a question, and each closes its connection.

## The last release's command

It panicked on the new records, while padding an array of the wrong shape. It cannot count the new votes, so it cannot be made to work. A record's head is now a map, which costs two bytes.
The old program's own check then says that it does not know the version. `verify` says so at once, and `explain` and `export` when their timeout ends.

# An independent review of the promises

**Problem.** The benchmark, its checker and the SDK were written with the system, and could share its mistakes. So an
independent review, which had written none of it, listed what the documents promise, and wrote a client and checks of its
own (`internal/lab/outside`). It borrows only the founding of a network, the simulated world, and the check of a seal.

    go run ./cmd/tallyhall review    # about nine minutes; exits 0 only if every promise was tested and kept

On separate machines, run `review found` and then `node` on each, and `review record` on one more; the faults are yours
to cause. To replace a machine, found it again and remove its `data`. `review check FILE` checks a transcript again.

## What is promised, and how it is checked

Every request goes to a node drawn at random, dead or alive. Clients resend, race two bodies under one key, give up
halfway, appeal in time and too late, and read at every stage. One clock times every exchange, so "after" means that a
request was sent after another's reply had come, whichever nodes served them.

| promise | from | check |
|---|---|---|
| An acknowledged question is never lost, and ends in bounded rounds | promise 1 | no 404 after any sight of it; it ends, within `max_rounds`, with a reason if undetermined |
| A result never changes, and every node returns it | 2, 5 | all sights of an end are equal in every field; at last each node lists every result once, in one order |
| No status goes backward | 3 | across reads, waits, lists, the stream, and replies to writes |
| Outcomes become final in acceptance order | 3 | positions are fixed, have no gaps, and follow acceptance; nothing is open after one behind it was final |
| Nothing is settled twice | 5, API | `paid` is replayed against a cover that runs out; each state read is a prefix of that, and is never stale |
| No pass without the votes | 4 | distinct seats, never the leader; commit, close, reveal, in that order; 60% of the rung agreed |
| No false payout | 6 | each award has a passed audit, and none is for a closure that the review made short |
| One key, one question | API | ids and digests are computed from the document; only the winning body gets 202, and only others 409 |
| An acknowledged appeal is heard | API | it is in the record with a verdict; none is taken after the end, or refused once taken |
| Receipts and results are proved | API | each proof holds under the founders' key, for just this request or these fields |
| The stream has each result once | API | followed from node to node every two seconds |
| Statuses and errors are as documented | API | every reply |
| A node recovers by itself | ARCHITECTURE | it catches up after each fault, from a snapshot if need be, and never exits unbidden |

**The checks do catch violations.** A test plants 27 lies, one at a time, in a true transcript, and each must break the
promise that it is aimed at. A build whose reads skipped the nonce was also run, on 4 validators: the checks found 77 false
404s, 152 statuses that went backward and 229 faults of order, with examples from before the first node was killed.

## What was run

Each node kept only 15 s of log, so one that was away for long needed a snapshot. No run was repeated or left out.

| run | validators | claims a second | acknowledged | exchanges | violations |
|---|---|---|---|---|---|
| A, one machine, 421411d | 10 | 50 | 9,332 | 181,762 | 0 |
| B, one machine, 21c9d31 | 7 | 100 | 20,881 | 593,651 | 0 |
| C, 16 machines, 5ca0b67 | 16 | 80 | 30,814 | 571,916 | 0 |
| D, 16 machines, b9f1c1f | 16 | 80 | 17,426 | 292,031 | 0 |
| E, one machine, b9f1c1f | 10 | 50 | 10,759 | 209,014 | 0 |

- **One machine:** `kill -9` of under a third, of half and of all; pauses of under a third and of half; empty disks; old
  disks, from before and after the pruning. From B on, also empty and old disks while all others are down. Lists, the
  stream and resent appeals were checked from C on.
- **C:** virtual machines of 2 cores, where a power loss drops what was not synced. Power loss on 5, on 8, and twice on all
  16, once amid a partition; one-way partitions of 5 (each way) and of 8; two-way ones of 8 for 20 s and of 5 for 32 s;
  5% and 20% packet loss; two machines destroyed and replaced, with empty disks. Three more power losses on all came
  late, after the transcript had ended; every node still counted all 30,870 results.
- **D:** six power losses on all 16. Four came with disks capped at 400 operations a second, one of them 3 s into the
  recovery from the last, and after another 5 nodes returned with empty disks. One came just as a replaced machine had
  started, under 3% packet loss. Also power loss on 8 amid a one-way partition, and a partition into three.

Faults cost time and never an answer: all 84,834 claims on clearly long or short closures became final with the right
award. Only claims on ambiguous or changing news ended undetermined. While C was split 8 to 8, nothing was acknowledged.

By hand, against `dev`: `dev.json` and its `restart` lines, the token, two dozen good and bad requests, a halted log, a key file
open to others, a second node in one directory, and flipped bytes in each kind of data file. `demo` ran from a fresh clone.

## Findings

1. **Fixed: a wait outlasted its timeout.** With the log halted, `?wait=final&timeout=1s` got its 503 only after 8 s. It
   now comes at most a second after the timeout. In run C the slowest reply to a wait of 3 s took 4.04 s.
2. **Since fixed ([storage](storage.md)): a corrupt table in the store stopped the node with a panic.** The first line said what to do, and no wrong answer
   was served, but a stack trace followed and the exit code was 2. The other kinds of damage gave a plain message, or were repaired.
3. **Left: "the same body" means the same bytes,** white space aside, since those are what is signed. A resend whose
   `args` have their keys in another order gets 409.
4. **Left: a node that is catching up gives 503 at once,** even to a read that offers to wait for 30 s. That is allowed,
   but a tool that restarts a node must retry.

## Not checked

- **Liars.** Every validator here was honest, so of promises 4 and 6 only the counting was checked, and not the bound of
  1e-9. Nor were draws or commitments recomputed. The benchmark and the simulator have liars.
- That no node signs twice: a client would see it only as a fork.
- That a cut-off node serves ended results was seen by hand only; the checks allow any node a 503.
- Wrong clocks, full disks, outages of the web or the models, TLS, webhooks, batches, and requests signed by the client.
- More than 16 validators, or load near the peak. Old disks were tried on one machine only.

## The repeat, after later fixes

A second independent review, which had written none of the code, ran `review` from a clean export, and again each time
the hall changed. No run failed or was left out.

| commit | acknowledged | exchanges | violations |
|---|---|---|---|
| 4b8e3bd | 10,822 | 209,058 | 0 |
| bdf49bf | 10,325 | 202,488 | 0 |
| 8aa84e2 | 10,501 | 200,422 | 0 |

**Batches and webhooks** were promises that the list above lacked. At the first two commits, a throwaway client sent 100
rows a second to `dev`'s 7 validators, in batches that each had a bad row and a repeated one. It gave up halfway, resent
to other nodes, and reused keys with other bodies. Meanwhile 2, 4 and twice all 7 nodes were killed, 1, 2 and 4 were paused,
and one lost its disk. Three readers followed the stream from node to node, one with a filter and `Last-Event-ID`. Every
node had a webhook, whose receiver refused one delivery in 500.

In each run all 14,550 rows were acknowledged and ended final exactly once, and a cover that ran out was paid exactly. No
stream had a gap or a repeat. Each webhook gave every event in order, with a good signature; 1.7% of deliveries were
repeats, which is allowed. Each result was the same in every stream, webhook and node's history, proof included. This
client compared proofs but did not verify them, and was not itself tried on planted lies.

**Still not checked from outside:** the rest of "Not checked"; overload, since no 429 was seen by this client; a question's
lifetime; the SDKs; faults during a founding; and upgrades.

## Drawing the absent last

A third independent review, which had written none of the code, ran `review --validators 16` once, from a clean export of
a39130a: 10,333 acknowledged, 208,203 exchanges, 0 violations. The run reached the rule. Of 11,234 committees, 1,942 drew a
validator last, who never led and sat only in seat 15. None of the 6,152 audits and appeals drew anyone last.

It also read e959f6b (the absent last) and bdf49bf (caution only where others wait), and tried them with throwaway tests.

- **Promises 4 and 6 are not weakened.** No bar is under 60%, and a committee's bars are those of its smaller pool. Audits
  and appeals take the bench alone. A claimant can lengthen a docket after a seal is known, but that only changes which
  rungs are given up and how many seats are called at once. This is by reading; no liars were run.
- **A restored hall did not differ,** when restored before every block, with 16, 30 and 60 validators coming and going.
- **Left: a committee can be reshuffled after its seal is known.** One return from absence changes nothing. But `drawnLast`
  falls back to the bench when someone is newly benched, which could already move seats, or when eight changes with no newer
  seal push out the roll in force. Five returns and departures gave one seed another leader and four other seats. That
  takes busy blocks that need no seal, and gains less than trying keys does. `docs/PROTOCOL.md` now says so.
- **Left: both commits change what the hall decides, and the rules are still version 1.** Builds from before and after them
  must not share a network or a log, and nothing would stop them.
- **The new wrong-leader test (a39130a) is as strict as the old.** Every claim must still end final and unpaid, and a leader
  that misread must still propose 100 and be rejected. It now fails after 168 claims, where the old one went on asking.
  It passed twice under each set of rules. It no longer has one validator that misreads everything, which the hall's tests cover.

After the last change to the code, `77fd10d`, an independent run of `tallyhall review` acknowledged 10,075 questions in 199,596
exchanges, and found no violation.

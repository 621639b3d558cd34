# An independent review of the promises

**Problem.** The benchmark, its checker and the SDK were written with the system, and could share its mistakes. So an
independent review, which had written none of it, listed what the documents promise, and wrote a client and checks of its
own (`internal/lab/outside`). It borrows only the founding of a network, the simulated world, and the check of a seal.

    go run ./cmd/tallyhall review    # about nine minutes; exits 0 only if every promise was tested and kept

On separate machines, run `review found` and then `node` on each, and `review record` on one more; the faults are yours
to cause. To replace a machine, found it again and remove its `data`. `review check FILE` checks a transcript again.

**This checker has since been deleted,** with its command. It was the third checker and the third load generator, at 2,900 lines.
`lab/check` knows who lied, and `promises/check` shares no code with the system, so those two stay. Runs of an independent checker on several hosts were lost with it.
Commit b8e084f6 still has it.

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
| An acknowledged appeal is heard | API | it is in the record with a verdict; none is taken after the end, or refused once taken; if it split and the answer stands, its missing votes could not have won it (added last) |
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

## Through cuts and changes of validators

An independent review, which had written none of the code, listed the promises afresh, once validators could change. The
recorder above covered the first table, and passed as it stood (10 validators, 4d70f7e: 10,515 acknowledged, 0 violations). But
on one machine it never cut a wire, it knew no epochs, and it only *printed* what became of clear claims. So it gained these:

| promise | from | check |
|---|---|---|
| A fault costs time, never a right answer | the design | each claim on a clearly long or short closure ends final, with the right award |
| One chain of epochs | API, OPERATING | each document is verified from the founders' keys, for over two thirds of both sets; all nodes give the same one and the same first height, and no 404 once it has begun; the status fits it, and keeps the network's id and key |
| Only that change begins | API | half its signatures get 422, a signed rival 409, and repeats 200 |
| A ballot hears one set | PROTOCOL | it is drawn from the set of the block that called it; no commitment or reveal counts from keys that had left, or came later |
| Settings change at the boundary | PROTOCOL | no unappealed outcome is final sooner than the window in force when it was accepted, on the hall's clock |
| Old proofs hold | API | every node that is left, newcomers included, gives every result since the genesis with a proof under the founders' key, which covers its `seq` |
| Bars keep their risk | promises 4, 6 | for a pass short of everyone, the odds that a third of liars give so many votes are computed afresh: at most 0.02, or 1e-9 for an audit |
| A node that is cut off vouches for nothing | promise 5, API | it acknowledges no new question, gives only 503 for what is open or unknown, and goes on serving its results |
| Refusals | API | a bad ask is refused and leaves its key free; no node gives 429 for a question that it has shown. One epoch lowers `max_open`, so there are thousands of 429s |
| A row of a batch is an ask | API | each is put through all the checks of an ask, beside a bad row and a repeated one |
| Nobody honest is convicted | MONITORING | no misconduct is ever shown, whatever the disks lost. Duties now go out before a block is stored |
| Operators | OPERATING | a removed node stops by itself with code 6 and no share, also if it was down or wiped; the others end with one share, also one that missed two changes; no log has a panic |

After the twelve faults of before come a one-way cut, and eleven changes that add, remove and replace validators. Each is handed
in amid a fault: `kill -9` of all, alone or with a third of the disks emptied or put back to before the boundary; cuts of a third
and of half; a pause of half; empty disks; old disks; and absence until the log is pruned. Then come empty disks and `kill -9`
once more. `--only epoch` runs just that half. Every wire between validators now passes through the recorder.

| validators | code | faults | changes | acknowledged | exchanges | violations |
|---|---|---|---|---|---|---|
| 7 | about 86e515e | `--only epoch` | 7 | 7,450 | 156,140 | 0 |
| 16, at most 21 | about 86e515e | all | 7 | 18,827 | 388,197 | 0 |
| 7 | 84213f0 | five of the changes | 5 | 4,823 | 100,685 | 0 |
| 7 | 5e653a5 | all | 11 | 23,002 | 465,718 | 0 |
| 4 | 5e653a5 | `--only epoch` | 11 | 10,950 | 247,028 | **1** |
| 4 | 712801a | `--only epoch` | 11 | 11,334 | 248,030 | **1** |
| 16, at most 21 | 80674bd | all | 11 | 24,017 | 498,185 | **2 convictions** |
| 4 | e25479b | `--only epoch` | 11 | 11,727 | 263,541 | 0 |
| 7 | e25479b | `--only 'epoch\|cut'` | 11 | 12,226 | 249,693 | 0 |
| 16 | 74f1015 | pauses and cuts | 3 | 5,272 | 87,803 | 0 |

No run was left out, and **no run of all the faults has followed the last fix.** The first three did not yet look for convictions.
The first was checked twice, since the checker had read the founders' keys as hex and not as base64.

1. **Fixed: a crash could end a clear claim as split.** One seat misread, and the seat that would have tipped the ballot was a
   newcomer, wiped as it joined. It caught up a second before its deadline. Being present and overdue, it counted as silent by
   choice, so the hall saw nobody left to wait for. A seat that has returned since it was called now counts as away (712801a).
2. **Fixed: that missed newcomers,** as the next run showed. They begin absent, but were never noted as having returned (e25479b).
   Each has a story that ends in a split without its fix. A liar gains nothing, since it could always count as away by staying away.
   At about one claim in 11,000, one clean run says little; the stories are the evidence.
3. **Fixed: two honest validators were convicted of two commitments.** Cut off one way, they committed, fell 30 blocks behind, and
   on catching up were handed all that the log still lacked of them, including what was in their outboxes. They judged again, the
   news had changed, and both commitments landed. No answer was wrong. A judge now remembers the ballots that it has spoken on
   (74f1015). Its story commits twice without the fix.
4. **Left: a rejected leader can be drawn again** for the same question, and proposes the same reading. One did so three times
   running among 4 validators. It wastes rounds until its credit is spent.
5. **Left: a change amid a cut can halt the log.** With 6 of 21 cut off and 3 keys replaced, the quorum needed two newcomers. One
   spent 6 s asking cut-off peers for a snapshot, and the log stood still for 11 s.
6. **Now documented:** in a batch, a key belongs to its first row even if that is refused.

**The new checks can fail.** The test now plants 50 lies, in a transcript of real processes with a change and a cut. Two broken
builds were also run. One kept old shares and the old appeal window: all 9 directories and 417 outcomes were reported. One let
new keys vote in older ballots, and was caught on a single vote.

**Still not checked from outside:** liars; draws and commitments; faults *during* a ceremony, moved addresses and administrators;
webhooks, but for the run above; requests signed by the client; wrong clocks, full disks, outages and upgrades; that a wait ends in
time; and changes on more than one machine, or near the peak. The clock that waits for seals is seen only in that no clear claim
was lost. The ceremony is played by the system's own code, through `lab/cluster`.

## All the faults, after those fixes

An independent review, which had written none of the code, ran `review` on 1b73c43 at three sizes, side by side on one machine.
Each run had all 26 faults and 11 changes. None was repeated. **The run with 4 validators failed.**

| validators | acknowledged | exchanges | violations | convictions |
|---|---|---|---|---|
| 10 | 24,714 | 501,565 | 0 | 0 |
| 16, at most 21 | 24,255 | 499,429 | 0 | 0 |
| 4 | 23,020 | 472,343 | **1** | 0 |

**One slip can use up a small network's rounds.** One clear claim of 21,895 ended undetermined after 12 rounds, with nothing paid.
A crash only delayed its first round: all four validators spoke in every one. One model always misreads that incident, as the stubs
are meant to. Another, right in its 59 other proposals on it, slipped alike on two pages. A judge remembers its readings, so that
slip met every later proposal, and each round went two against two.

`sim` shows it with no fault at all. With 4 validators and `hard: 0.5`, 13 of 120,174 claims ended undetermined (seeds 3001 to 3004).
With readings made afresh after every three failed proposals, none did, and `peak` at 100 validators had a p99 of 21.95 s against
21.84 s (seed 3001). That is the fix, 317a3cd, which this review wrote and so cannot vouch for. A `review` of it was
interrupted after two minutes. That skips the last look at the votes, so its checks failed, and say nothing.

It also read the last fixes, and the tests that changed with them, and found nothing wrong or less strict.

- **Each fix is needed.** Without 712801a, e25479b or 74f1015 its story fails. Without 9abbf84 its test panics; with it, that
  passed 30 times, and twice took the new path. The old audit rule misses all three new lies, and the old stage fails seed 108.
- **Remembering what it has said makes no judge withhold a vote.** The outbox sends a lost batch again, reveals do not depend on
  that memory, and a restart or a snapshot begins a new judge. The exception is an outbox with 100,000 records waiting, which drops them.
- **Left: that memory lasts five to ten minutes.** A node that is cut off for longer, on a ballot that is still open, could yet commit
  twice. Ballots seldom live so long. No story covers the memory of a *proposal*; a throwaway one passed.
- **The review's workload only grew** since 306edbd: the first twelve faults, the rate and the earlier checks are as they were.

The list above of what is not checked from outside still holds. Add `order: submission`, a question's lifetime, and the SDKs.

## After the last fix

An independent review, which had written none of the code, ran `review` on 317a3cd at the same three sizes, side by side on one
machine. Each run had all 26 faults and 11 changes. None was repeated or left out, and all three passed.

| validators | acknowledged | exchanges | clear claims, all final and right | violations | convictions |
|---|---|---|---|---|---|
| 10 | 23,207 | 476,289 | 22,057 | 0 | 0 |
| 16 | 23,491 | 487,505 | 22,307 | 0 | 0 |
| 4 | 23,267 | 473,324 | 22,146 | 0 | 0 |

The failure before was one claim in 21,895, so one clean run says little about it. The story and `sim` are the evidence.
`.ci/run` then passed, once, in a fresh clone of 5c63565, which has the same code.

It also read 317a3cd.

- **No ballot is easier for a liar.** The count of earlier proposals is fixed for a round, so a ballot meets one set of readings.
  A fresh reading replaces the old one, and is never a second chance beside it. Audits and their bars are as they were.
- **Left: over a whole question, liars get up to four sets of readings where they had one.** A slip can now go their way in a later
  round, as it can be mended in one. The bound was always for each audit, and `docs/LIMITS.md` now says this too. In `sim`, `cheaters`
  and `third` at 7 and 100 validators paid no cheater (seed 3101), though their liars do not aim at this.
- **Left: among 4 validators, luck settles over half of the ambiguous claims.** 162 of 285 became final, 79 of them with an award,
  against 150 of 285 before the fix. With 10 and 16 validators it was 59 of 319 and 54 of 283.
- **`edge.txt` is as strict as before.** Only its line of reads changed, and no vote. Old and new both fail if the whole tolerance
  is allowed one proposal sooner or later. `read_afresh.txt` fails if readings are renewed one sooner, one later or never.

The lists above cover the design's six promises, the sixth only in its counting, and the README's proof, audit and appeal. Add to what
is not checked from outside these rules of the design: agreement spans two operators and model families; an answer has a quorum of sites;
an appeal starts a rung higher and spends an allowance; a window spans five proposers; and a seat that restarts still reveals.

## After the change for benched withholders

An independent review, which had written none of the code, ran `review` on f835eb6 with 10, 16 and 4 validators, side by side, once
each. All three passed, with 23,915, 24,740 and 23,346 questions acknowledged, and no violation or conviction. `CI=true bash .ci/run`
passed too, once, in a fresh clone of that commit.

It also read f835eb6, and **found two regressions that those runs did not show.** The benched may be honest, and one that crashes
between its commitment and its reveal now counts as silent by choice. Both were played as throwaway stories with 4 validators, one of
them benched before the draw, on that commit and on its parent. Neither is fixed at f835eb6.

- **A crash can end an honest claim.** One seat agrees, one dissents, and the benched one commits to agree and goes down. The ballot
  splits, `reconcilable` counts that seat as a blocker, and the claim is undetermined in round 1. The parent waits, and accepts it.
  The commit's own story misses this, since it benches the seat after the draw.
- **A crash can let an appealed answer stand.** The benched seat commits to dissent on an appeal, and goes down. The appeal splits,
  and the answer becomes final. The parent waits, and overturns it. No bar is lowered, so the answer must first have passed its ballots.

What 712801a fixed still holds for a seat that has not committed or is not benched, and its story is unchanged.

## After that change was narrowed

f5f54da narrowed both regressions: an appeal waits as before, and a benched seat that crashed blocks no second round. An independent
review, which had written none of the code, ran `review` on it with 10 and 4 validators, side by side, once each. Both passed, with no
violation, and with 22,015 and 21,637 clear claims checked. `CI=true bash .ci/run` ended without a verdict in that review, having shown no failure. A second
run, on the same code, passed.

It read f835eb6 and f5f54da against 7fa7605, and found no way for them to pass a wrong answer. No bar moves, and a committee or an audit
that splits only leads to another round or to undetermined.

- **Left: a crash can still end an honest claim that is over 40 s old.** The ballot splits as above, and `survivesSplit` allows no new
  leader (nor does it once the splits are used up). In a throwaway story with 4 validators, a question that had lost 41 s to silent
  leaders ended undetermined, where 7fa7605 waits and accepts it. After 36 s it got another round.

## A failure whose message was lost

`TestClaims/plain/wrong_leader` seems to have failed once, before 317a3cd. A stress of its story then left 3 of 2,500 claims undetermined:
7 real validators under the plain rules, about 65 claims a second, and on each claim one validator that always misreads. An independent review,
which had written none of the code, repeated that stress in runs of 5,000. No run that ended was left out.

| code | claims | undetermined | others that took 8 rounds or more |
|---|---|---|---|
| the parent of 317a3cd | 5,000 | 3 | 5 |
| 038c0ca | 15,000 | 0 | 1 |

In each of the three, two or three more validators had misread, and kept their readings for all 12 rounds. That was the system's fault,
and is what 317a3cd mends. The test asks 21 claims at a time, so it would have failed about once in 50 to 80 runs. That fits the lost
failure, but cannot prove that it was this one.

## After the tidying

An independent review, which had written none of the code, ran `review` on 48d6adf with 10, 16 and 4 validators, side by side, once each.
All three passed, with 25,458, 25,200 and 23,753 questions acknowledged, and no violation or conviction. A throwaway client then tried,
on real validators of that commit, what `review` leaves out.

- **A quiet network stays open.** With 4, 7 and 16 validators, 59 faults each stopped, killed, paused, wiped or slowed up to a third.
  None of 487 questions met a 429, and all became final with the right award.
- **Padding does not reach the log.** Of nine padded epoch documents, handed in amid faults, six were trimmed and three got 422. Every node
  served the same document, with no decoy. False signatures made it at most 784 bytes longer, among 7 validators.
- **An appeal waits for a vote that it needs.** In 50 appeals of a wrong denial, among 4 and 7 validators, that voter was struck once it had
  committed. Its reveal was held up in 43, and the denial fell in all 50. With the voter down for 42 s, three appeals lapsed and the claims were paid.
- **Found: a won appeal can be undone by remembered readings.** Every model had misread once, and the appeal read afresh. But the next round
  used the readings from before the appeal, so those who had just overturned the denial agreed to it again. Of those 50 claims, 38 ended final
  and unpaid, and one undetermined. With no fault at all, 4 of 4 ended unpaid among 4 validators, as they do on 038c0ca, and 4 of 7 undetermined
  among 16. Appealing once or twice more got 10 of 10 paid. A trial build that reads afresh after each overturn paid 22 of 22, and passed
  `review` at all three sizes. That change is this review's own, so it cannot vouch for it.
- **Overload can cost a clear claim.** At 200 claims a second, which 4 validators mostly refused, 3 of 48,764 ended undetermined. Each split two
  against two in its first round, when it had already queued past the 40 s in which another leader may try.

It also read 6be6662 and 48d6adf, and found no test loosened. The four new tests of the hall fail on the parent's code, and the stories of
withholders also pass if heartbeats carry shares only where a seal is needed.

- **Left: an honest seat can still be taken to withhold,** if its node carries requests while it catches up, and its first share then lands a
  block before its reveal. In a throwaway story the appeal split, and the denial stood. A real node holds that share for up to 50 ms so that
  both leave together. A build that logged every such mark made none, in 26 more appeals and ten of `review`'s faults.

**Both are mended,** each with a test. Validators read afresh after every appeal that is won. The trial build did so after any overturn, but an
audit is won with the readings that validators already have, and each new set gives a fraud one more chance of a slip. And the time that
a seat has to reveal now starts again when its node signs again after missing seals.

## After those two mends

An independent review, which had written none of the code, ran `review` on 6af63e5 with 10, 16 and 4 validators, side by side, once each.
All three passed, with 23,820, 24,705 and 23,376 questions acknowledged, and no violation or conviction.

A throwaway client then made every model of a real network misread once, and appealed the wrong denial. In some trials a few seats went on
misreading, and voters whom the appeal needed were killed for 9 s, between commitment and reveal. No trial was left out.

| validators | seats that still misread | killed | claims paid |
|---|---|---|---|
| 4, 7, 16 | 0 | 0 | 15 of 15 |
| 4 | 1 | 1 | 6 of 6 |
| 7 | 2 | 1 | 6 of 6 |
| 16 | 5 | 2 | 5 of 5 |
| 16 | 6 | 0 | 4 of 4 |
| 16 | 6 | 1 | **0 of 6** |

**No won appeal was undone.** Six wrong awards, two at each size, were also appealed, and all ended unpaid.

- **Found: when over a third vote wrongly, a crash can lose an appeal.** In the last row the appeal needed nine dissents, and the ninth
  was killed. Each side had more votes than there can be liars, so `Deadlocked` did not wait for a seat that was away. The appeal split, and the
  wrong denial became final. That rule dates from b9354d3, and here it lets a crash cost a right answer.

It also read 6af63e5. No test was loosened, and taking out any of the three changes fails a test. `Signing` can only put off the mark of
withholding, and a liar could already avoid that by signing nothing. A question can now meet as many sets of readings as it has rounds, 12
where it was four. Each of the new ones takes an outcome that passed its committee and then fell on appeal. This is by reading; no liars were run.

**That is mended** in 555d9fc, with the story `divided_appeal`: an appeal that those who are away could still win now waits for them, however many votes
each side has. A committee or an audit still does not. Its split makes no answer final, and such waits would fall on many ambiguous questions.

## After the mend for divided appeals

An independent review, which had written none of the code, ran `review` on 555d9fc with 10, 16 and 4 validators, side by side, once each.
All three passed, with no promise broken. It then repeated the trials above on real validators, and added the last three rows.

| validators | seats that still misread | killed | claims paid |
|---|---|---|---|
| 4, 7, 16 | 0 | 0 | 8 of 8 |
| 4 | 1 | 1, once it had committed | 6 of 6 |
| 7 | 2 | 1, once it had committed | 6 of 6 |
| 16 | 5 | 2, once they had committed | 2 of 2 |
| 16 | 6 | 0 | 2 of 2 |
| 16 | 6 | 1, once it had committed | **6 of 6**, where it was 0 of 6 |
| 16 | 6 | the same, but for 50 s | 0 of 2: the appeal lapsed, and a later split left the claim undetermined |
| 16 | 6 | 1, before it committed, on a quiet network | **0 of 3**: the wrong denial became final |
| 16 | 6 | the same, amid five other claims a second | 1 of 1; a second trial was cut short by the client's time limit |

Six wrong awards were appealed too, and all ended unpaid. The commit loosens no test, and `divided_appeal` fails without it.
Two ways remain for a crash to lose an appeal in which over a third vote wrongly. By reading, both are older than the commit.

- **On a quiet network, a voter that dies before it commits is not waited for.** It is marked absent only after several blocks that hear from most
  validators, and its deadline comes first. So its seat counts as silent, not as away, and the appeal splits.
- **The wait looks only at the last rung.** In a throwaway story among 16, eight dissents of the first 11 seats won an appeal. With one of the
  eight down, it climbed to 15 seats, split seven against seven, and the denial stood.

**The first is mended.** A seat that has not committed counts as silent only if its node has signed lately, and has not restarted. A stalled ballot
asks for seals to find out. **The second is left,** and is in the limits: all 15 seats were divided 8 to 7, so the smaller rung's win would have been luck.

## After the mend for quiet logs

An independent review, which had written none of the code, ran `review` on 7e7a864 with 10, 16 and 4 validators, side by side, once each.
It passed with 16 and with 4. **With 10 it failed:** one clear claim of 22,453 ended undetermined, with nothing paid. No other promise was broken.

- **Found: a crash cost a clear claim its answer.** The epoch had nine validators, and two had just been killed. Three seats agreed with the right
  proposal, and three misread alike. Five votes would have passed it, but a committee with more than the liars on each side does not wait for
  those who are away. Neither dead seat was overdue, so b4ffeaa played no part. The limits already described this.

It then repeated the trials above on real validators, on quiet networks, and added pauses. In those a reading took 1.5 s. No trial was left out.

| validators | seats that still misread | the voter whom the appeal needed | claims paid |
|---|---|---|---|
| 16 | 6 | killed before it committed | **8 of 8**, where it was 0 of 3 |
| 4, 7 | 1, 2 | the same | 10 of 10 |
| 4, 7, 16 | 1, 2, 6 | killed once it had committed | 9 of 9 |
| 16 | 5 | two, killed once they had committed | 2 of 2 |
| 4, 7, 16 | up to 6 of 15 | no fault | 12 of 12 |
| 4, 16 | 1, 6 | paused until 4 s before its deadline to commit, or 3 s after | 6 of 6 |
| 4, 16 | 1, 6 | paused until 1 s before that deadline, or until the deadline | **1 of 8**: the wrong denial became final |

Six wrong awards were appealed too, and all ended unpaid. The commit loosens no test, and its own fails without it.

- **Found: on a quiet network, a pause can still lose an appeal.** A validator that resumes near its deadline has not restarted, and has not yet been
  found absent. It signs the seal that the stalled ballot asks for while it is still reading, so it counts as silent, and the appeal splits.
  In a throwaway story among 4, pauses of 7.5 to 9.25 s did this. Before b4ffeaa every pause from 6.5 s to 13.75 s, the longest tried, did. On a busy log none did.
  A trial build gave such a seat in a stalled appeal one more deadline to commit, and paid 12 of 12 in the last row. That change is this review's
  own, so it cannot vouch for it, and no `review` was run on it.

**Both are mended,** with the story `divided_committee` and a test that tries every length of pause. An appeal's last seats get the time for one more
reading, much as the review had tried. And a divided ballot waits if three of those who are away could settle it. We first had it wait for any
number. That failed `TestMachinesAtTheirLimitRecoverFromACrash` (1.2% refused), probably since ambiguous questions then waited for every straggler.
Three is all that can be away from such a ballot among 16 validators or fewer (but for 15, where four can), and there a few slips can divide it.
That limit was chosen after the test had failed, and checked only on the test's own seed.

## After the mend for pauses

An independent review, which had written none of the code, ran `review` on f7b77ed with 10, 16 and 4 validators, side by side, once each.
All three passed, and all 68,023 clear claims got their answers. It then ran trials on real validators, on quiet networks. No trial was left out.

| validators | seats that misread | what is appealed, and the fault | claims paid |
|---|---|---|---|
| 4, 16 | 1, 6 | a wrong denial; the needed voter is paused until its deadline, or 1 s before | **16 of 16**, where it was 1 of 8 |
| 4, 16 | 1, 6 | the same, until 2 or 4 s before, or 1 or 3 s after | 8 of 8 |
| 4 | 1 | the same, until between 2 s before and 3 s after, but a reading takes 5 s, not 1.5 s | **6 of 7** |
| 4, 16 | 1, 6 | a wrong denial; the needed voter is killed, before or after it commits | 4 of 4 |
| 4, 9, 16 | up to 6 | either; no fault | 6 of 6 |
| 9, 16 | 3, 6 | a right award; one who would agree is killed, and stays down | **0 of 4**; the commit before paid 3 of 3, among 9 |

Two wrong awards were appealed too, and both ended unpaid. The commit loosens no test. Two findings are left, and are in the limits.

- **Found, and new with this commit: a long crash can void a right award.** A divided appeal now waits for those who could uphold the outcome, too.
  It used to split, which let the award stand. Now it lapses after 30 s, and the claim ends undetermined. With at most a third wrong, the commit
  before did the same in throwaway stories (five wrong and two down among 16; one and one among 4). The wait also costs time: in stories among 16
  with one down, a claim divided 9 to 6 ended undetermined after 122 s on average, where it took 5 s.
- **Found: a pause can still lose an appeal, if the reading is slow.** The extra time, about 7 s, ran from the stall and not from the end of the
  pause. In the failed trial the voter resumed 1 s after the stall, and had not committed when the appeal split.

Among 15 validators, four can be away from a divided ballot, not three, and it does not wait for them.

**The new fault is mended** in 95e0799, with the story `divided_appeal_upheld`. No outside check has run on that commit. **Left:** the older form of
it, the slow reading, and the two minutes. Five checks in a row each found another way for a crash to tip a close appeal, and each mend was a
special case. The cause they share is that a deadline can end an appeal in either side's favour. The next step is one rule in their place: a lapsed appeal
is heard again, with the outcome still standing, and only votes decide it. [The rule that we built](missing-votes.md) differs a little.

## After the rule for missing votes

An independent review, which had written none of the code, ran 91 trials on real validators of c4c43e9, each on a new and quiet network.
It did not run `review`, but gave it a check of the rule. Models made no slips but the staged ones. No trial was left out.

| validators | seats that misread | what is appealed, and the fault | wrong or failed | paid | undetermined | wrong and final |
|---|---|---|---|---|---|---|
| 4, 7, 16 | 1, 2, 6 | a wrong denial; readings take 5 s, and the needed voter is paused until between 2 s before its deadline and 3 s after | over a third | 24 | 0 | 0 |
| 4, 16 | 1, 6 | the same; its reading alone takes 15 s longer | over a third | 4 | 0 | 0 |
| 4, 7, 16 | 1, 2, 6 | the same; it is killed before or after it commits, for 9 or 50 s | over a third | 24 | 0 | 0 |
| 16 | 5 | the same, but two are killed | over a third | 4 | 0 | 0 |
| 7, 16 | 1, 3 | the same, but one or two are killed whom it can do without | under a third | 8 | 0 | 0 |
| 4, 16 | 1, 6 | the same; the needed voter stays down | over a third | 0 | **4** | 0 |
| 4, 16 | 1, 6 | the same; no fault | 1 of 4, 6 of 16 | 8 | 0 | 0 |
| 16 | the last 7 | the same; one of the first eight is killed (4 trials), or none is (2) | over a third | 0 | 0 | **6** |
| 9, 16 | 3, 5 | a right award; one or two who would agree stay down | over a third | 6 | 0 | 0 |
| 4 | 1 | the same; one stays down | over a third | 0 | **3** | 0 |

On 95e0799 the slow reading made the denial final in 3 of 4 trials, and the award among 16 ended undetermined in 3 of 3. The pauses did not
show the old fault there (12 of 12 paid). A build that does not read afresh after a lapse lost 6 of 6 claims whose appeals lapsed early.
It lost neither of two that waited 30 s, so real validators seem to forget their readings in that time anyway.

In the hall alone, 4,800 wrong outcomes were appealed among 4 to 100 validators, amid pauses, slow readings and changes of epoch. Five became final, where
1,683 did on 95e0799, and 1,522 ended undetermined, where 487 did. In all of those, over a third were wrong or delayed. The 705 others all ended rightly.
The commits loosen no test.

- **Found: a missing vote can still change which rung decides.** Among 50 validators, 12 of an appeal's first 17 seats misread. With every vote in, the ballot
  looks divided, asks everyone, and falls. With one dissenter down it does not, and passes at 17 seats. That takes an unlucky draw, as in two of the 4,800,
  and is older than the rule. In the row with seven wrong, a rung that would have won was given up while its last votes were on their way, even with no fault.
- **Found: withholding gains liars a little.** Three lapses end a question, and three falls do not. Among 4 validators, with one liar, every outcome appealed and a
  fifth of readings wrong, 11 of 100 claims ended undetermined if the liar withheld, 7 if it dissented, and 6 before the rule.
- **Found: `TestNoDelayLosesAnAppeal` had no wrong seat among 4 validators,** so it did not need the delayed vote there. It also passes with one.
  No test covered the allowance that a lapse returns.

The last two are mended, each with a test. The first is in the limits ([why](missing-votes.md#what-we-got-wrong)).

## After the mend for closing the log

An independent review, which had written none of the code, ran `review` on 9ce514c with 10, 16 and 4 validators, side by side, once each.
It passed with 10 and 16 (23,224 and 24,391 acknowledged). **With 4 it failed:** one clear claim of 21,672 ended undetermined, with nothing paid.
No other promise was broken. A script of the review's own, which caught five planted lies, found the same in the raw transcripts.

- **Found: a wait that ends well still uses up a question's tries.** One validator misread, so the committee waited 29 s for one that had been killed,
  and then passed. In the audit a seat with new keys missed its deadline, and the other two split. Another leader would have tried, but the claim
  was 42 s old, and only waits that *lapsed* are left out of the 40 s. In a throwaway story a crash of 30 or 34 s lost the claim, and one of 20 or 36 s
  did not. A trial build that leaves out every wait paid all four. That change is this review's own, and no `review` was run on it.
- **The 91 trials above ended as before:** 78 paid, 7 undetermined and 6 wrong and final, in the same rows.
- **SIGTERM is clean.** Seven validators under load got it 252 times, also while starting, restoring or halted. Each exited with 0 within 125 ms, and no promise broke.
- **Lapses stay bounded.** In stories where every appeal lapsed, the question ended after 12 rounds or two minutes. No test or check was loosened.

**That is mended,** with two tests. Waits that end well are left out of the 40 s too, as the review had tried. And since silent leaders or a slow log can use that time
too, a first split that another leader might end now always gets one. In `sim` at 400 the p99 of `withhold` did not move (26.1 and 25.6 s, on the two seeds that once
missed). With a third withholding it went from 32.1 to 32.2 s, and with a third contradicting from 44.9 to 45.9 s.

## After the mend for waits

An independent review, which had written none of the code, ran `review` on 7f62f22 with 4, 10 and 16 validators, side by side, once each. **All three passed:**
23,028, 23,630 and 23,182 acknowledged, and all 66,333 clear claims final and right. The last review's script, extended to ballots, agreed on the raw transcripts.

- **The 91 trials ended as before:** 78 paid, 7 undetermined and 6 wrong and final, in the same rows. No test was loosened, and each half of the mend has one that fails without it.
- **Questions stay bounded.** In 900 stories amid crashes and liars, the longest lived 138 s, as before the mend; the median rose by 3 to 14 s. In 900 with liars after a false
  payout, none was paid. With a quarter of honest readings false, five times what is assumed, 64 were, against 59: a further try is a further chance, within the 12 rounds.
- **Left: not every wait is left out of the 40 s.** A ballot forgets that it waited once its proposal arrives. In a throwaway story among 4 validators, with one misreading, pages
  were down for 20 to 35 s, and then two audits split, each for want of a vote. The claim ended undetermined, as it did before the mend. After 10 or 45 s it was paid.
  With one split it is now paid, unless its lifetime runs out. So the protocol's "not counting the time that its ballots could only wait" says a little too much.

We corrected that sentence, and put the case in the limits. It takes an outage, a wrong reader and two missed audits, and gives no wrong answer. The code is unchanged since this check.

## The tests that changed between 1d4442d and 097d908

An independent review, which had written none of the code, read every change to an existing test, transcript, checker, liar and script in those commits.
**Four had become weaker, and are restored.** The system passes all four. The restorations are the review's own, and nobody else has checked them.

| what changed | how it was weaker | what it is now |
|---|---|---|
| the story `replays`, rewritten in 76ff36c | It passed with the rule against replayed excuses taken out. Before that commit it failed | A further story, whose seats read slowly, fails without the rule |
| the `stealth` liars, in 88ca286 | They cost more seats, but press less on the scenario's limits. At 400 validators in `sim`, on two seeds, the p99 wait fell from 35.7 and 37.0 s to 32.0 and 32.1 s. Wrong answers fell from 0.52% to 0.36 and 0.38% | The old liars are the default again, and the new ones are the tactic `together`. Both meet the limits of 45 s and 0.8% |
| the API's fuzzing, in 7544994 and e117c4f | It passed a build that gave 503 to every list of questions with a `status` | A request that gets 503 is sent again for a minute, and no check accepts one. That build fails, and the true one passes on seeds 1, 2 and 3 |
| the explorer's test, in 665c815 and 7ee1d1f | It passed a build whose browser rejected the proof of every claim with a statement | A holder's claim is followed through an appeal with links to its payment and its proof |

Dissent on a quarter of the hearings, which once took the p99 wait to 89 s, is not among the tactics. A trial build with it gave 29 s at 100 validators.

The others were not loosened, or not so as to hide a failure.

- **The checker (5fcf545)** was compared with the old one on 300,000 random dockets. Their findings on order differ only in a sharded run with a question still open, and an acknowledged question that is still open fails a run anyway.
- **The grader (5fcf545)** still needs the right category at some moment of the question's life. It no longer guesses the text. This was checked by reading.
- **The swarm's excuse (93720b3)** covers a claim, where it covered a world. It no longer replays such a world with one kind of false page alone, but the whole swarm also passes under the old rule.
- **The hall's stand-in validators** accept a text that is alike, where it had to be equal. The hall's tests pass either way.
- **The kernel's planted faults** are all still caught. 6ee36a1 only adds tests. The other transcripts of the hall and the judge still tell what their comments say, by reading.

## Faults under load, with the second design finished

Two independent reviews, which had written none of the code, listed the promises afresh. The first wrote a client, a web, stub models and a checker that share no code with the project, and stopped at its first finding.
The second extended them. They run the `tallyhall` program as operators would, record every exchange, and know what is true. They are not in this repository; the stories named below keep their findings.

| promise | what the record must show |
|---|---|
| 1, 2, 5 | Every acknowledged question ends, with the same result and record at every node. No height has two seals, and no node halts or finds a double signature. |
| 3 | No status or state goes backward. Positions have no gaps, and become final in order. |
| 4, 6, 7 | Each count has its bar of revealed answers. Each award is the one that the pages bear out, and has a sure count if it pays. |
| 8 | A question is undetermined only by a fault, after its whole patience. A staged fault changes no answer and no payment, and the reason names it. |
| 9 | Nothing is final before its windows have passed. No acknowledged appeal is lost, and none is refused within its window. |
| [Policies](../docs/POLICIES.md) | An incident pays once, within the cover, by the terms in force when it began. Each watched policy is paid exactly once. |
| [API](../docs/API.md) | One key names one question. Events have no gaps, and exports verify. Statements are on all three keepers' disks, and erased ones are on none. |
| [Cost](../docs/COST.md), [operating](../docs/OPERATING.md) | A bill never falls or passes what was spent, and a cap stops no holder or appeal. Nodes return by themselves, and `recover` refuses a stale disk. |

Seven networks ran side by side on ten cores, each at about two to three claims a second, with appeals and five readers. Nodes kept 15 s of log. This is the only run on 1b6d2fa, and **it passed.**

| validators | faults | acknowledged | requests | undetermined | snapshots restored |
|---|---|---|---|---|---|
| 4 | kills and pauses of up to all, partitions, empty and old disks, the three keepers wiped in turn, outages of models and the web, `recover` | 1,472 | 41,505 | 39 | 8 |
| 7 | the same, and one model that turns every answer round | 1,549 | 48,408 | 66 | 12 |
| 10 | the same as on 7 | 1,435 | 48,069 | 22 | 14 |
| 7 | eight outages with appeals filed into them, most with kills, wipes or a recovery meanwhile | 634 | 27,106 | 65 | 11 |
| 7 | restores while questions are parked, a backup, flipped bits, erasures that a keeper misses, one-way cuts, every disk wiped in turn | 1,871 | 54,435 | 152 | 19 |
| 7 | the outage of finding 1 | 137 | 8,489 | 13 | 0 |
| 7 | 400 trials of 28 kinds of changed report, with no fault, with four models failing, or with pages failing in seven ways | 799 | 26,717 | 173 | 0 |

Every undetermined question had a patience of 20 s, which a fault outlasted. The checker caught all 24 lies that were planted in true records.
Of the 400 trials, 203 ended as they do with no fault, and 166 were undetermined. **The other 31 paid a corrected award,** as finding 4 explains.

1. **Mended: an outage during an appeal had one incident paid twice** (097d908). Seats that gave another date, with the same award, were counted for the false one. The story is `one_incident`.
2. **Mended: that was one case of a wider fault** (4c3600b). With four of seven models down, the other three all corrected nine days to two, and nine became final. The settlement read the days, so it paid 900 and not 200.
   A claimant could lose in the same way, and a market could keep the wrong winner. Now [only a seat that agrees](an-unheard-appeal.md) bears an answer out. The story is `lapsed_appeals`.
3. **Mended: a correction that came back blank was passed over** (4c3600b), like one behind a paywall, and the site's older report was paid. So was one that got a 403. Both are now waited for. The judge's story is `finding`.
4. **Left, and in the limits: an appeal does not wait for a cited article or an added link that is down,** if the feed is up and does not list it. The appeal is lost in seconds, however long the patience. This is an exception to promise 8.

**Later runs.** Steering changed twice more, and the whole check ran once after each change. Both passed: bfcd9da with 7,358 acknowledged and 63 snapshots restored, and 472814a with 7,874 and 64.
In them 34 and 31 trials met finding 4. A change to the spare seats of thrifty contracts, 5ade5b8, came after the last run.

**Earlier runs.** On 4c3600b the first six rows passed at their first try. The trials failed there twice, and once on a110639, with findings 2 and 3. Their first run also showed faults in the tool, which were mended before the next:
trials shared hosts, so that one's fault slowed the others, and the checker did not know that a seat which finds nothing counts for the answer under appeal. Nobody else has checked those changes.

**Not checked:** more than ten validators, so neither the bounds of promises 6 and 7 nor a count that stops short of a large draw; load near the peak; validators that lie in the protocol; power loss, full disks and wrong clocks;
changes of validators and upgrades; batches, sweeps, webhooks and the SDKs. Seals' signatures were checked only by `tallyhall verify`, on 100 results a network.

After two more small changes to steering, we ran that review's tool once more ourselves, on 16c45e5. All seven networks passed, with 7,489 questions acknowledged, and with the same
exception for a cited article or an added link that is down.

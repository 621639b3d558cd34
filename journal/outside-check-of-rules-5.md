# The outside check of rules 5

This release replaced the payment rules and much of a block's path, and added many features. The [outside check](../promises/check/README.md) knew few of those features, and had never cut a node's power.
A tester that wrote none of the product listed their promises from the documents, as [N1 to N16](../promises/PROMISES.md#the-features-of-rules-5), and taught the check to test them. [Earlier runs](outside-checks.md) have a page of their own.

**It found three bugs, and all three are mended.** In no run was a result lost, changed or paid twice.

| bug | row | what happened |
|---|---|---|
| [EARLY1](bugs/EARLY1-an-appeal-before-the-first-block.md) | `O1` | A node panicked just after a restart |
| [WITHHELD1](bugs/WITHHELD1-withholders-prolong-a-wait.md) | `P1.ends` | Liars who withheld their votes kept claims waiting for a whole patience |
| [CEDED1](bugs/CEDED1-a-limit-checked-on-old-state.md) | `N8` | A node that was behind showed a limited token a claim that had just left its limit |

## The runs

The check had 12 cores, and a default run needs 32. So each seed ran only some of the twelve networks, which the table names by their letters in `run.py`. Each had 270 s of faults, unless the table says otherwise.

| commit | check | seed | networks | acknowledged | faults | outcome |
|---|---|---|---|---|---|---|
| b8e084f6 | as it stood | 76001 | all ten but d | 158,313 | 214 | **failed:** `O1` once on i (EARLY1), and `R23` 34 times on f (the check's fault) |
| 484aac79 | extended | 48113 | j, k, l | 59,285 | 54 | **failed** on k: `P1.ends` 37 times (WITHHELD1), and `P8.patience` once (the check's fault) |
| 484aac79 | extended | 90417 | a, f, g, h | 62,550 | 89 | **failed:** `N8` once on a, and once on f (CEDED1) |
| 484aac79 | extended | 35562 | d, k, l | 45,587 | 46 | passed. That clears nothing, since it still had two of the bugs |
| 665f1d02, with the three fixes | extended | 61207 | b, c, e, i, for 150 s | 48,995 | 55 | **failed** on c: `P1.ends` 4 times and `L12.left` once (the check's fault). The run was too short for a change of validators, or for a wrong clock to be noticed |
| c509bc2b | extended | 72931 | b, e, k, l | 88,725 | 73 | no promise broke, but **it did not pass,** since no node noticed a wrong clock. That plan's one turn skewed two clocks of four, and a node warns only while the others go on taking blocks |
| 095c8ec0 | extended | 83450 | a, k | 52,977 | 40 | passed |
| 095c8ec0 | extended | 19724 | f, h | 16,845 | 33 | passed |
| 095c8ec0 | extended | 56088 | i, j | 20,437 | 42 | passed |
| c8dbf311, with later changes to the API and the commands | extended | 40266 | one of 4 validators, with `kill`, `power` and `partition`, for 90 s | 6,595 | 5 | passed |

A network's own seed is the run's plus its place among the twelve, and the bugs' pages give those.

Five short runs came first, to try the new code on four or seven validators. One broke `N9`, since the check had guessed the form of a bundle's total. In another, the plans `archive` and `disks` never got a 503, and so tested nothing.

## How the new checks work

**Loss of power** uses the validator of `internal/node`'s own test, whose log, store and `signed` are on a disk in memory. At a signal it keeps what was synced, and none, half or all of the rest.
A killed process would lose that whole disk, so validators run so only for one turn of the plan. Real machines were not used, because cutting their power would also stop the clients that keep the record.

**Vague reports, retries, rulings and one-off questions each have a payer of their own.** The general rules assume an exact answer, and one kind of template. To teach them bounds and rulings would have loosened rules that judge every other claim.
So these trials state what is due, and a smaller set of rules holds them to the brief's promises. The cost is that no stream, webhook or audit bundle carries their results.

**Lists, totals and audit bundles are read for spans that have ended.** Such a read has only one right reply, even in the middle of a fault. The earlier check compared lists only at rest.

**Taking the archive's directory away tested almost nothing at first.** Nodes went on serving old results, probably from open files or from memory. The plan now also restarts a node, and on every other turn zeroes the packs in place. One run then had 509 reads put off with 503.

## Four rules of the check changed

| row | why | the new rule |
|---|---|---|
| `R23` | It demanded that a claim on which the models divide evenly is never paid. In all 34 cases four of the five honest validators had read 55 hours, and a lazy liar had copied them. Promise P4 allows that | Such a result is allowed only during the plan `traitors`, if a liar's changed vote is in the count, every honest seat gave its own reading, and most honest validators read what passed. Four planted lies hold this |
| `P8.patience` | A claim gave up 11.2 s after its date, with a patience of 12 s. A question is now [dated by the block after its own](drawn-before-dated.md). It had waited 12.1 s from its own block, and 12.5 s from when it was sent | The patience runs from the block that called the first hearing, if that is the question's own, and never from before the question was sent. A planted lie gives up half a second early |
| the wait for the last claims | On seed 61207 the check gave up after 115 s, and took its last look while 609 claims were open. One claim had used ten rounds on a story that kept changing, and the rest were queued behind it. [Its last readings are spread over its patience](../docs/reference/counting.md#reading-again), so it rested for over seven minutes. We paused the check and left the nodes running, and all 609 then ended | The check goes on waiting while such a claim rests within its patience, if nothing is open on any other policy. The claim must still end, so `P1.ends` is unchanged |
| `C3` | The self-test missed a backdated hearing in a new specimen. It was the run's first, so no earlier block bounded its date | No block may be dated before the run began. This is only stricter |

The records that broke `R23` and `P8.patience` pass the new rules. A second model, which wrote none of these changes, found the rules for `R23` and `P8.patience` sound.
It found the first version of the wait too loose: one resting claim excused a stall anywhere. The wait now has the condition that it proposed. No run has yet met a resting claim under that condition.

That rest is by design, but it has a cost that is easy to miss. In a contract whose claims are answered in order of submission, every later claim waits too. The resting claim also says that "the models or the sources were too slow", which is not why it waits.

## The whole check, after the last fix

All twelve networks ran side by side, once, at 56f6e6d3, on the random seed 965609. That commit has every fix of this release.
They had given 240,721 acknowledgements by the time that their faults had healed. Every plan struck, and **no promise was broken.**

## What these runs do not show

- **The rule of [OFFER1](bugs/OFFER1-denied-while-an-earlier-edition-owes.md),** on the outcome after a move. Only the hall's tests assert it.
- **The target load.** The busiest network took 150 claims a second, and the largest had 19 validators.
- **What a loss of power does to statements, transcripts and webhooks,** whose files stayed on the real disk.
- **An archive in a bucket,** or a loss of power beside an archive.
- **The new features through the SDKs.** Only imports and audits use the command. The rest use plain HTTP.
- **Rulings after a move to other sources, signed dates, renewals by import, and one-off questions with a choice, a number or a pinned file.**

# Runs of the outside check

Earlier reviews wrote checkers that were not kept. This one is: [`scripts/check-promises`](../promises/check/README.md) holds a record of clients against
[the promises](../promises/PROMISES.md), while real validators fail under load. Each default run is on a new seed, and is listed here whether it passed or not.

CI runs only its self-test, and on a saved record. With a new record each time, a taken port or a slow machine could have failed it.

| commit | seed | acknowledged | appeals | faults | rows broken | new bugs |
|---|---|---|---|---|---|---|
| fb83952 | 4242 | 129,118 | 8,289 | 95 | 8, and the waived one | none known; one case was not traced |
| fb83952 | 257654 | 131,508 | 8,602 | 103 | 10, and the waived one | none |
| dccba7f | 326087 | 118,528 | 7,358 | 99 | 3, and the waived one | [X10](bugs/X10-unpaid-answers-article.md) |
| 285c376, with the fixes of X9 and X10 | 294213 | 136,298 | 8,724 | 145 | 2, and the waived one | none |

There were 80 rows and four networks. From the last of these runs on there were 81 and six. With [the SDKs](#the-sdks-and-plans-that-must-strike) there are 90 and seven.

## Seed 257654, before any fix

An independent review, which wrote none of the code, made the default run once: 4, 7, 7 and 19 validators, on 32 cores that other work shared. It took ten minutes, and **it failed.**
No result changed, came out of order or was paid twice. Each broken row was matched to a known bug by what the record shows, and not by trying that bug's fix.

| row | broken | of | bug | what the record shows |
|---|---|---|---|---|
| `P1.ends` | 4 | 1,182,315 | X2 | At 19 validators, three claims on one subject whose sites conflict were still parked as "too slow" over three minutes after all had healed. A fourth waited behind one of them |
| `P8.link` | 82 | 166 | E4, X1 | A corrected answer became final. In each case the appellant's link was down |
| `P8.cited` | 79 | 167 | E4, X1 | The same, with the cited article down |
| `R17` | 858 | 123,464 | X3 | An answer cites no page. In each case one of the first two seats dissented or was silent, or a node restarted about then |
| `C3` | 418 | 124,254 | X4 | A hearing answered a claim though it was older than `max_age`. Each spans a fault that halts the log |
| `C3.stale` | 2 | 27,351 | X4, X5 | Such a hearing gave a report that had been corrected. Neither claim was paid |
| `L4` | 11 | 353 | X5 | A change that was sent during a halt is dated up to 7.4 s before it was sent |
| `A16` | 1 | 5,205 | X8 | An erased statement, which had also come with a refused request, is on one disk |
| `A22` | 19 | 1,408,426 | D19, X6 | A reader or a webhook lacks events. Each was at a node that had taken a snapshot |
| `A27` | 8 | 1,167 | D13, X7 | A revoked token read a policy. Each read was at a node whose links flickered |
| `A27.ended` | 13 | 1,009 | waived | A revoked token read a question that had ended |

One case of `C3.stale` needs two bugs together. A claim that was sent 6 s into a halt was dated before the halt (X5). So a hearing that was 7.2 s old seemed 1.1 s old,
by the blocks' times as well as by the hall's clock, and `max_age` was 3 s. Comparing the blocks' times, as was proposed for X4, would not refuse it.

Seed 4242 broke the same rows but for `P1.ends`, `C3.stale` and `A16`. It also broke `P8.reason` once: an appeal whose link was down ended in "the validators disagreed". That may be E4, and was not traced.

## Seeds 326087 and 294213, after most fixes

Another independent review made these, on a machine whose load was often several times its 32 cores. **Both failed.** No result changed, came out of order or was paid twice. Some fixes came after both.

| row | seed 326087 | seed 294213 | bug | what the record shows |
|---|---|---|---|---|
| `P7.denied` | 1 | none | X10, fixed | At 19 validators, an appeal passed over the articles of an answer that paid nothing |
| `P8.link` | 38 of 159 | 61 of 231 | E4, open | Every case is the trial "link article down past patience" |
| `R17` | 85 of 112,791 | 164 of 129,711 | X3, open | Each hearing spans a fault that restarts nodes, but for one, whose leader was paused and fell behind the log |
| `A27.ended` | 13 | 27 | waived | |

On seed 294213, one network of seven with two liars left 1,027 claims undetermined, where the others left under 200. Most were in bursts on stories that changed while they were read, which no row forbids. That proved to be a bug, [H37](bugs/H37-a-pause-uses-up-the-readings.md).

## The first runs of five new plans

Each was on one small network, at 15 claims a second. Every case of `P8.link` is again that one trial. It broke in each run, and the table leaves it out.

| plans | validators | commit | seed | acknowledged | other rows broken |
|---|---|---|---|---|---|
| `images` | 4 | fb83952 | 695417 | 833 | 22. The log forked, and results changed: the plan finds [ST-7](bugs/ST-7-old-image.md) |
| `images` | 4 | dccba7f | 695417 | 3,317 | `A20` 6 times and `A22` 4 times, a new bug: [X9](bugs/X9-served-block-given-up.md). `R17` twice, by restarts |
| `images` | 4 | as for seed 294213 | 695417 | 2,864 | `R17` 9 times, by restarts |
| `starve`, `hostile` | 4 | dccba7f | 673796 | 2,565 | none |
| `clocks` | 4 | dccba7f | 599520 | 2,494 | `A13` 45 times: deadlines came up to 0.6 s earlier, while two clocks were 90 s behind. `R17` once, by a restart |
| `clocks` | 4 | f7dfc95 | 599520 | 2,775 | none |
| `traitors` | 7 | dccba7f | 456351 | 4,066 | none |

`A13` is put down to [ST-20](bugs/ST-20-racing-clock.md), which was fixed between those two commits: clocks that were behind could make the dates creep while the hall's clock ran. That rests on reading the code, and on the second run.
Only `images` was also run on the code from before the fixes, so the other plans are not shown to find the bugs that they are meant for.

A last short run, of `liars` at 19 validators with many trials (8beaf69, seed 304818, 1,976 acknowledged), went over X10's case again. It broke only `P8.link`, 13 times of 39, in that same trial.

## Seed 194413, at ee7a1eb

A third independent review made one default run, with 153,759 claims acknowledged, 10,750 appeals and 156 faults. **It failed.** No result changed, came out of order or was paid twice.

| row | broken | bug | what the record shows |
|---|---|---|---|
| `P8.link` | 82 of 267 | E4, open | Every case is the trial "link article down past patience" |
| `R17` | 134 of 147,200 | X3 and [X11](bugs/X11-parking-loses-passages.md), open | By the times of the faults, 124 span a restart, and in 2 the leader fell behind. The other 8 were parked |
| `A27.ended` | 10 of 1,325 | waived | |

## Seed 477523, at 3cb3ce8

A fourth independent review made one default run, with 134,497 claims acknowledged, 8,863 appeals and 142 faults. Other work kept the machine's load near six times its cores. **It failed.**
No result changed, came out of order or was paid twice.

| row | broken | bug | what the record shows |
|---|---|---|---|
| `P1.ends` | 1 | [X12](bugs/X12-texts-weighed-on-a-failed-fetch.md), new, and fixed | A claim was still parked five minutes after an outage of five seconds |
| `P8.link` | 69 of 234 | E4 | Every case is the trial "link article down past patience" |
| `P8.reason` | 1 of 950 | E4 | In that trial the links came back while an appeal was open. Three honest seats had voted without them, one then read the correction, and two lied. It ended in "the validators disagreed" |
| `R17` | 108 of 127,619 | X3 or X11 | By the times of the faults, 98 span a restart. The other 10 span a pause among seven validators with two liars, and were not traced further |
| `A27.ended` | 17 of 1,211 | waived | |

## The SDKs, and plans that must strike

That review then went through the checker's own gaps.

- **The SDKs and Brightwater** have the plan `sdks`, nine rows, and a seventh default network.
- **Replays after a recovery were tested only by luck.** The networks with the plan `recover` had no hostile application. Those that had one needed no recovery on seed 194413, and one on seed 477523, after which 208 replays got the right reply.
  The seventh has both, and a run in which no replay was answered after a recovery does not pass. Validators that replay their old batches are still [left to `e2e`](bugs/N2-replay-after-recovery.md).
- **`hostile` could pass for nothing.** Every plan now [says whether it struck](../promises/check/README.md#a-plan-must-strike), each costly request has one right reply, and a flood's claims must end as a fault.
- **`images` left the statements alone** when three disks went back. They now go back on two of those, and what the images lacked is read at once.
- **`A15` raises no false alarm when a stand-in also carried a text,** since a keeper that was down is repaired long before the end. In the two runs above, each of 27,586 texts was on all three of its keepers' disks.
  The row now demands just that. It could raise one if the keepers could not be read, which now ends the run instead.

Each of these runs was of one network, on a busy machine. `P8.link` broke in each, in that same trial, and the table leaves it and the waived row out.

| plans | validators | seed | acknowledged | what struck | other rows broken |
|---|---|---|---|---|---|
| `sdks` | 4 | 727986 | 1,123 | 448 lies, 102 kills of Brightwater | none |
| those of the seventh network | 4 | 467053 | 3,840 | 1,951 lies, 255 kills, 16 replays after a recovery | `P3.receipt` 5 times, which is [D17](bugs/D17-status-backward.md). `R17` twice, before X3's second fix, and not traced |
| `images` | 7 | 394247 | 2,595 | 74 questions whose texts an image lacked | none |
| those of the seventh network | 4 | 963742 | 10,285 | 3,651 lies, 310 kills, 40 replays after a recovery | `P3.receipt` 8 times. `R17` once: all four were killed as a story changed, which is what is left of X3 |
| `kill`, `pause`, `partition`, `sdks`, after D17's fix | 4 | 58695 | 1,912 | 1,154 lies, 223 kills | none |
| the same, with old replies among the lies | 4 | 455436 | 1,858 | 1,287 lies, 190 kills | none |

To see that the new rows can fail, one run (seed 103019) had faults planted together. The Go SDK skipped two checks of proofs and believed one node's refusal, Python believed one node, TypeScript allowed a gap in a stream,
Brightwater moved its cursor before it booked, and keepers did not repair each other. That broke `A29.result`, `A29.taken`, `A29.refusal`, `A29.open`, `A29.stream`, `A30` and `A15`. `A29.ends` and `A29.token` have failed only in the self-test.

Three more short runs, on commits before e3f7900, each broke only `P8.link`.

- Seed 848032, at 7 validators: 8 times of 25. Its record was not kept.
- The plan `sdks`, at 4 validators: 6 times of 19.
- Seed 60508, at 4 validators and with no faults: 3 times of 9.

## Seed 144898, at e3f7900

A fifth independent review made the first default run with all seven networks, once, with 152,861 claims acknowledged, 10,891 appeals and 179 faults. It took under nine minutes. **It failed.**
No result changed, came out of order or was paid twice. Every plan struck, though the 19 validators needed no recovery. The rows of the SDKs and Brightwater held, and `P8.uncited` had no case.

| row | broken | bug | what the record shows |
|---|---|---|---|
| `P8.link` | 87 of 286 | E4, open | Every case is the trial "link article down past patience", of which there were 96. In each, the links were still down when the last appeal was decided, and each appeal took over half of its patience. The answer that stood was too high in 42, and too low in 45 |
| `R17` | 6 of 148,348 | X3, open, and once the bound of X11's fix | All were on a story that kept changing. In five, every seat that agreed was killed between its commitment and its reveal. The sixth is below |
| `A27.ended` | 11 of 1,342 | waived | |

**An answer can lack a passage though seats that agree never restart.** Among seven validators with two liars, five seats agreed. Two of them were killed, and the count waited 15 s for the first one's reveal.
The other three had revealed at once. Each then sat in over 1,400 other hearings before the count passed, and a judge kept the grounds of 1,024. By then the pages said something else.
By the code, only the first seat was asked to explain, and the others had forgotten their grounds when they were recalled. The record does not show who was asked, and the case was not reproduced.
The answer was right, and paid nothing. That path has since been [staged and mended](bugs/X11-parking-loses-passages.md), and the check has not been run again.

## Seeds 194695 and 718747, at 03404b7

A sixth independent review traced one default run, and made another. **Both failed.** No result changed, came out of order or was paid twice. Every plan struck, and `P8.uncited` had no case.

| | seed 194695 | seed 718747 |
|---|---|---|
| acknowledged, appeals, faults | 159,424, 11,793, 187 | 161,779, 11,614, 186 |
| `P8.link` | 88 of 293 | 90 of 291 |
| `P8.reason` | 1 of 9,014 | none of 10,122 |
| `R17` | 10 of 153,381 | 3 of 155,414 |
| `A27.ended`, waived | 20 of 1,381 | 18 of 1,419 |

| row | cases | bug | what the record shows |
|---|---|---|---|
| `P8.link` | 178 | E4 | Each is the trial "link article down past patience". The links were down until the last appeal was decided, no round cited them, and each appeal was lost after over half of its patience. The answer that stood was too high in 94, and too low in 84 |
| `R17` | 10 | X3 | Every seat that agreed was stopped between its commitment and its reveal, and the story had changed when it was back. In three, some came back with an empty or an old disk |
| `R17` | 3 | [X13](bugs/X13-recalled-in-an-outage.md), new | They were stopped likewise, but the story never changed. The web was down for 7 s just as they were recalled |
| `P8.reason` | 1 | E4, and [X14](bugs/X14-late-seat-makes-a-disagreement.md), new | Four honest seats passed over links that were down, and two lied. The fifth came back after the patience, and read the correction. It ended in "the validators disagreed", with no second reading |

No row forbids a disagreement on a story that changed meanwhile, and these runs had 35. In 19, the first reading took 5 to 38 s, as it does in a fault, and a prompt second one was divided, and was the last. That is [X15](bugs/X15-a-pause-uses-up-the-second-reading.md).
Five were appeals whose three readings took from 3 to 56 s each, among faults. The other 11 ended on a reading of under 7 s, with no one cause found.

**The case of H37 was run again.** Its network was the third of seed 294213: `--validators 7 --rate 100 --seed 294215 --faults kill,pause,partition,outage,liars`, here at 01bfed6 and on a busy machine.
Of 34,693 claims, 66 ended undetermined, where 1,027 had. 61 were faults that outlasted a short patience, and five were appeals like those above. `P8.link` broke 13 times of 43, all by E4, and `R17` 5 times of 33,040, all by X3, in one kill of all seven.

**Four plans could have struck in name alone.** The check now also counts the liars' false votes, the lies that traitors told, the nodes that warned of their own clocks, and the time for which starved threads had no processor.
One short run at 4 validators (seed 190942) had 2,141, 895, 1 and 23 s, and broke only `P8.link`, in that same trial. A default run has time for three to five of the traitors' six ways, and these two had all six between them.

**The documents were held against the frozen list,** promise by promise. Fixes had narrowed five without a known issue, and each now has one, and a test:
A15 ([D7](bugs/D7-acknowledged-statement-lost.md)), R10 ([H4](bugs/H4-made-up-no.md)), J6 ([E21](bugs/E21-retry-after-holds-all.md)), L6 ([M21](bugs/M21-renewed-market.md)) and R8 ([N17](bugs/N17-changes-strand-an-appeal.md)).
Four more have a new refusal or wait, which their guides give as a fix's cost: an appeal of an answer that has been overturned (A11), a webhook whose key has ended (A23), a ceremony that lacks five sixths (O4 and O5), and progress with clocks that are over 2 s apart.

**The network that showed X13 was run again** at 7f400de, after its fix and X3's (19 validators, seed 194698). `R17` held in all 16,977 cases. `P8.link` broke 13 times of 43, all by E4, and nothing else but the waived row.
So were those of X14 and X15 (7 validators, seeds 194700 and 194697), on a draft of their fixes. Each broke only `P8.link`, by E4: 14 times of 45, and 10 of 41. The second had one disagreement where it had 12, and that was in an appeal.

## Seed 773401452, at 2d04504

A seventh independent review made the first default run since requests were applied a block later, and appeals waited their whole patience. It had 147,981 claims acknowledged, 8,857 appeals and 169 faults.
Other work shared the 32 cores, and the load was seen at 39 to 174. **It failed,** by E4 alone. No result changed, came out of order or was paid twice. Every plan struck, `P8.uncited` had no case, and the checker needed no change.

| row | broken | bug | what the record shows |
|---|---|---|---|
| `P8.link` | 77 of 262 | E4 | Each is the trial "link article down past patience". The links were down until the last appeal was decided, no round cited them, and each appeal was lost after more than its whole patience |
| `A27.ended` | 21 of 1,245 | waived | In one no fault was under way: a node serves an ended question without making sure that it is not behind |

`R17` held in all 143,566 cases. No row forbids a disagreement on a story that changed meanwhile, and there were 19. Seventeen are [X16](bugs/X16-one-seat-sees-a-correction.md), which is new, and fixed. Its page has the other two.
That commit still had the door of [V31](bugs/V31-clients-went-ahead-of-the-log.md), which was undone afterward, and other fixes came after it.

**The network that showed X16 was run again** with its fix (7 validators, seed 773401454), while the machine's load fell to 6. Of 33,160 claims none ended in a disagreement, where 17 had. `P8.link` broke 12 times of 41, all by E4, and nothing else but the waived row.
The first run's machine was far busier, so the fix need not be the whole reason.

## Seed 849320322, at cf83853

An eighth independent review made one default run, with 155,694 claims acknowledged, 10,175 appeals and 169 faults. Other work shared the 32 cores, and the load was seen at 21 to 225. **It failed,** by E4 alone.
No result changed, came out of order or was paid twice. Every plan struck, though two of the three networks with the plan `recover` needed no recovery. `P8.uncited` had no case.

| row | broken | bug | what the record shows |
|---|---|---|---|
| `P8.link` | 85 of 275 | E4 | Each is the trial "link article down past patience". No round cited the links, and each appeal was lost after more than its whole patience. In 84 the links were down until the last appeal was decided, and in one until 0.2 s before. The answer that stood was too high in 44, and too low in 41 |
| `A27.ended` | 30 of 1,195 | waived | Each was during a fault |

`R17` held in all 151,159 cases. Of 466 claims that ended undetermined, 465 were faults that outlasted a patience of 12 s. The other was a disagreement, after five rounds, on a story that kept changing. No row forbids that, and it was not traced.

## Seed 818655769, at de4c28b and at 4a2ca71

An independent tester made one default run at de4c28b, with 154,475 claims acknowledged, on 32 cores that other work shared. **It failed,** and one row by a new bug.

| row | broken | bug | what the record shows |
|---|---|---|---|
| `P8.reason` | 1 of 6,426 | [X17](bugs/X17-links-come-back-late.md) | An appeal's links came back just after its patience, and it ended "the validators disagreed" |
| `P8.link` | 85 of 287 | E4 | All were traced |
| `A27.ended` | 27 of 1,330 | waived | |

A run of 7 validators on seed 324096232, with 21,026 claims, broke `P8.link` 22 times of 69, all by E4, and nothing else but the waived row.
Another tester ran the first seed again at 4a2ca71, with the fix of X17. `P8.reason` held in 4,369 cases, `P8.link` broke 67 times of 208, all by E4, and the waived row 35 times of 1,099.

**These rows miss much.** With checkers and pages of their own, three testers of de4c28b showed 23 bugs on real nodes, most of them in plain use: sites that differ within a tolerance, data and dates that are misread,
the default allowance of appeals, and backups from before a founding. This check has one style of page, sites that agree, and an allowance of a million. It could not then read an answer that is a range. It now can, though none of its stories gives one.

## Seeds 422476 and 449089, at 5ac1119

Another independent tester made two default runs on the merged fixes, with 124,068 and 127,726 claims acknowledged. Other work shared the 32 cores, and the load was seen at over 300. **Both failed.**
No result changed, came out of order or was paid twice. `P8.uncited` had no case, and the network of 19 needed no recovery.

| row | broken, first run | second | bug | what the record shows |
|---|---|---|---|---|
| `P8.link` | 70 of 217 | 74 of 228 | E4 | Each is the trial "link article down past patience" |
| `P8.reason` | 1 of 4,751 | 0 | [X17](bugs/X17-links-come-back-late.md), in a form that has since been mended | An accepted claim ended "the validators disagreed", though the sites had said one thing throughout |
| `A27.ended` | 11 of 1,025 | 11 of 1,038 | waived | |

Mends to how pages are read, sites are weighed and appeals stand in line came after that commit, and so did the fix of [ST-51](bugs/ST-51-prevotes-that-came-early.md).

## Seed 830917 at 8ea3a8f, and seed 623104 at e3cf826

Two independent testers each made one default run, on 32 cores that other work shared, with 153,899 and 143,330 claims acknowledged. **Both failed,** by one known bug.
No result changed, came out of order or was paid twice. `P8.uncited` had no case.

| row | broken, first run | second | bug | what the record shows |
|---|---|---|---|---|
| `P8.link` | 86 of 276 | 84 of 262 | E4 | Each is the trial "link article down past patience" |
| `A27.ended` | 29 of 1,238 | 22 of 1,197 | waived | Not all of those nodes were cut off. Some were paused, and two in the second run had no fault, and were presumably behind |

With checks of their own, three testers of 8ea3a8f again showed some thirty bugs that these rows do not see. The worst was [D71](bugs/D71-a-copy-shared-a-signatures-verdict.md), by which one liar split the honest nodes.

A third tester ran seed 72371 at d181754, with 165,535 claims and 175 faults. `P8.link` broke 87 times of 279, all by E4, and the waived row 27 times of 1,395. No other row broke.

## Seed 341315 at ee4ab0c, and seed 705867 at 23b09e7

The first run was stopped with six of its seven networks judged, after 135,421 claims. Only `P8.link` and the waived row broke.

Another independent tester made the second, with 130,941 claims acknowledged and 153 faults. **It failed,** by E4 alone. `P8.link` broke 79 times of 251, and the waived row 28 times of 1,164. `P8.uncited` and `O9` had no case.
With checks of their own, three testers of that commit showed over a dozen more bugs that these rows do not see. The worst were appeals that kept a corrected [text](bugs/H59-an-appeal-kept-an-old-text.md) or [figure](bugs/H60-an-appeal-kept-an-old-figure.md).

## Seed 613503 at 207e9bd, and seeds 915085 and 85752 at ad1ccb5

An independent tester made three default runs on the merged fixes, with 468,106 claims acknowledged and 534 faults in all. **All three failed,** by E4. `P8.uncited` had no case, nor `O9` in the second.

| row | broken | bug | what the record shows |
|---|---|---|---|
| `P8.link` | 86 of 286, 85 of 297, 89 of 285 | E4 | Each is the trial "link article down past patience" |
| `A27.ended` | 19, 20 and 34 | waived | Thirteen were at nodes with no fault, which were presumably behind |
| `A30` | 1 of 91,376, in the third | the checker's | Brightwater had filed all of its claims, and its exit code was recorded as 255. Killing a child that has just ended can make Python invent that code, and its warning of that is in the output. The true code is lost, and the checker is not yet mended |

## The rules of version 3

A tester who wrote none of the code made these default runs, each once, as the vote, the ruling and the count were replaced. Other work kept the load at six to ten times the 32 cores in the first two.
No result changed, came out of order or was paid wrongly. `P8.uncited` had no case.

| commit | seed | acknowledged | appeals | faults | outcome |
|---|---|---|---|---|---|
| 1cb963af, before the hold | 221607 | 85,370 | 3,018 | 124 | **failed** |
| c7f94801, with the hold | 685034 | 108,673 | 4,972 | 148 | **failed** |
| 29aafe43, with the bugs below mended | 194403 | 118,790 | 7,025 | 156 | **passed** |

The third is the first default run to pass. Every plan struck, `P8.link` held in 242 cases, and only the waived row broke, 17 times of 1,099. It is one seed, and no link in it stays down to the end of a hold.
These broke in the first two:

| row | first run | second | cause |
|---|---|---|---|
| `P8.link` | 36 of 135 | none of 193 | E4. The second is the first run in which this row has held |
| `P8.reason` | 57 | 58 | All three sites moved an incident's date, and it was appealed. A seat stopped reading at two sites that agreed. The ruling, which knows the old answer, found those two unclear and waited for the third. After 14 rounds the reason was that "0 of the 7 who answered were of one mind". It needed no fault |
| `P8.reason`, `P7.undetermined` | 35 | 16 | A wrong model's clock time is not on the page, so it stands for a day in any zone, which is 50 hours. While an honest node was down for seconds, that span was accepted, since nothing yet turned on it. It was then stored, and later claims on the policy ended undetermined, even with every node up. Such a span now waits for the seats that are away |
| `A29.refusal` | 4 | none | Go's `Appeal` never returned, even after its context had ended. During a halt it had up to 13 requests out, and room for the replies of 7 |
| `R21` | 41 of 41 | not judged | An upheld answer never had the note `sources_gone`. A developer had seen this, and the row was written afterward |
| `A27.ended` | 3 of 1,022 | 10 of 907 | waived |

### How the checker changed

The first run's judge failed on a beginning that is a span, so its records were judged again after these changes. They lack `cover_left`, so `L12.left` says nothing of them.

- **It follows two new rules.** A beginning may be a span of up to a bare day. With an award, it must hold the true time, and too few seats must have given just that. Held to the old rule of one exact time, `R6` broke over 1,200 times in the first run. And an appeal whose sites give another beginning may end in a conflict. That trial now makes its claim again.
- **Pages have a second clock time,** ten hours early. Without it every false beginning became a whole day, which nearly always holds the truth, and `R6` would have tested little.
- **Nine rows and four trials are new,** for limits, part payments, moves and vanished sources. Trials begin 1.75 times a second, where it was 1.5, so that the old ones are no rarer.
- **Brightwater's exit code is no longer lost** when it ends just as it is killed.
- **One new check raised a false alarm,** once in each run. It asks whether a span crosses a change of terms, and counted an amendment that came in the same block as the claim. It now counts only earlier ones.

A review of the checker found `R6` looser than the rule for spans: it takes a widened span at any rung, and the rule allows one only at the last, or from a sure bar. The seeds 221607 and 685034 have not been run again since their fixes. The records of these three runs were later deleted by mistake, so they cannot be checked again.

## After the work for speed

A tester who wrote none of the code made two default runs, each once, after the kernel, the store and the log's gossip were rewritten. Other work raised the load to five times the 32 cores in the first.
Every plan struck. No result was lost, changed, came out of order or was paid wrongly. `P8.uncited` had no case.

| commit | seed | acknowledged | appeals | faults | outcome | the waived row |
|---|---|---|---|---|---|---|
| c0da97fa | 866681 | 106,412 | 4,789 | 135 | **passed** | 22 of 924 |
| fa8e471e | 440688 | 157,988 | 11,273 | 176 | **failed,** by the new row `R23` alone | 12 of 1,360 |

**The fault was the new trial's.** Half of the models read 31 hours and half 55, about a threshold of 45, and `R23` wants such a claim to end in disagreement. Four of 696 ended final, with 0, and each broke the row twice.
Their records show ordinary counts that were drawn on one side: 4 of 5 three times on a network of 7, and 5 of 5 once among 19. PROTOCOL allows that for a first answer that pays nothing.
The trial now has 55 and 110 hours, so either side needs a sure count. The row is unchanged, and someone else checked the change.
It then held for 100 claims, in a short run of the same program and those two networks' seeds, with 13 kills, pauses and partitions. **No default run has had the mended trial.**

### How the checker changed

- **The developers changed one line,** so that damage reaches segments. That made tables rarer targets, and left out the index of ids. Two files of each kind are now damaged. A node sets all aside at the first that it finds, which can hide the others.
- **`R6` is as strict as the rule for spans.** A span needs a sure bar, or else everyone called, and the whole patience spent on seats that could narrow it. Three planted lies show that. The first run's records pass it too.
- **`A44` is new.** Parts of a batch with one signature go to every node after each fault, beside a row that was refused and one that was never signed.
- **`R23` is new,** since no run had had a true split. Up to 20 such claims a network are also exported and verified.

These came between the two runs, and a reviewer found them stricter. Three short runs tried them first. Seed 12510 did not finish, since the checker awaited a 401 where the API says `unverified`.
Seed 17340 stopped on a missing import of the checker's, and then passed. None broke a row but the waived one.

No row checks the size or the shares of the budget of seats. Nor does the checker send liars' votes of the wrong shape, or policies in several zones: bugs of both kinds were in c0da97fa, and others found them.

### `underpaid` at 400 validators

Two runs of `peak` with seed 81102 reported 1,972 and 2,014 incidents underpaid. They had lost the parts of 4 shards and of 1, out of 100. One unseen payment makes a policy whose cover has run out seem to owe every later incident.
A perfect payer on the same traffic, with a like share refused and as many shards hidden, scores 2,387 and 1,957, and 0 with none hidden. So those figures show no wrong payment, and cannot show that there was none.

## After proofs from one node, and shared watches

A tester who wrote none of the code made these default runs, each once, as the log, the hall, the shelf and the API changed. Other work raised the load to over ten times the 32 cores, and the last two runs overlapped.

| commit | seed | acknowledged | appeals | faults | outcome | the waived row |
|---|---|---|---|---|---|---|
| 25abe6d6 | 295110 | 88,142 | 3,011 | 135 | **failed** | 20 of 694 |
| 4ea6bb87 | 492295 | 164,127 | 12,509 | 199 | **failed,** by the checker's `R23` alone | 18 of 1,398 |
| 4fec8570 | 875812 | 100,104 | 4,899 | 148 | **passed** | 11 of 887 |

Every plan struck. No result was lost, changed, came out of order or was paid wrongly. `P8.uncited` had no case. The first run broke the first two of these rows, and the second the last:

| row | broken | cause |
|---|---|---|
| `P7.undetermined` | 1 of 98,549 | [X18](bugs/X18-a-link-that-only-some-can-read.md). An appeal's links timed out for three seats of seven, and it ended as a disagreement. It now waits for its patience, and what comes after that is still open |
| `A11` | 20 of 7,802 | The checker's. A new trial sends one signed appeal too early, and again within the window. Each of the 20 was refused as a copy of a refused signature, which A42 demands. The row now dates such copies by the first |
| `R23` | 3 of 1,976 | The checker's. Each split was read twice, but a validator had left between, so the second draw was fresh and not marked `repeat`. The row now also takes two divided readings in two epochs, and that record passes it |

### How the checker changed

- **Seven rows are new,** with thirteen planted lies and a new specimen. `A49`, `A49.stood`, `A50` and `A51` judge what one node proves, `L20` and `L20.idle` a catastrophe, and `J14` a site's rate.
- **Their load runs beside the old,** and the plan `payout` has an eighth network, so no older case is rarer. A block can open all of its 1,350 claims, so its kills seldom cut a fan-out in two.
- **Validators keep the default rates.** Those had been lifted to a million requests a second.
- **A claim of a watch or a sweep** must give what the sites said since it was opened. It could give anything that they had ever said.
- **The node that lies** also shows another request's proved refusal.
- **A link is down for half of the validators** in a trial that was added for X18.

Someone else checked those changes, and that to `A11`. That to `R23` came later. Three short runs tried them, on seeds 750505, 601197 and 143203, and broke no row. The second is the specimen.

## The finer promises

The check had passed on 249af7a7 while 173 bugs stood. A developer who wrote none of the product gave it 59 more rows, 36 scripted trials, four plans and two networks.
The old load and faults are as they were, and the new trials run beside them.

### It now fails on 249af7a7

These broke on the two new networks of seed 221607, and in one short run of the plan `stop`. Each is matched to a bug by what the record shows.

| row | broken | what the record shows | bug |
|---|---|---|---|
| `O2.stop` | 9 of 20 | SIGTERM in the middle of a batch makes a node panic | DISK8 |
| `O12` | 3 of 3 | Nodes throw away sound stores when a sweep's question is sent again | DISK1 |
| `Z65` | 28 of 113 | Backups of damaged and of emptied nodes are saved, and restore no result | LEAD8, DISK4 |
| `O2.uplink` | 1 of 1 | The node takes nothing for three minutes | LOG7 |
| `P8.missing` | 8 of 14 | A spell of 404 pays a corrected report | OLD5, LOG4 |
| `Z125` | 4 of 14 | An appeal takes rolled feeds for silence, and pays | VOTE15 |
| `J1` | 4 of 4 | A claim that lost an appeal is paid when it is made again | OLD8 |
| `Z34` | 14 of 19 | Moves with `keep` pay what is not owed | PAY2, PAY4 |
| `L14.prompt`, `Z45` | 5 of 5, 3 of 3 | The network asks only once a long window is over | SUM1, PAY17 |
| `Z38`, `Z30` | 4 of 4, 4 of 38 | A filter skips a policy, and revives a cancelled one | PAY6, LEAD2 |
| `Z96`, `Z129`, `A27.ended` | 5 of 10, 4 of 36, 6 of 69 | A key that cannot read publishes, a link of 512 bytes is refused, and a revoked token reads | API10, LEAD26, LOG6 |

`P6`, `P7.denied` and `R6` broke too, and so did `L4.day` and `L12.left`, which follow later rules. The plan `backups` was twice stopped early, since each backup that fails costs 90 s. The second record thus lacks one disk, which broke `A15` falsely.

Two triggers first showed nothing. SIGTERM came a quarter of a second after small batches, which had then been vetted. It now comes within 40 ms of large ones.
And the nodes that gave up their stores got them back from peers, so no client saw it. `O12` now reads their logs.

### How the older rows changed

- **The split across a threshold is back,** as `borderline`, beside that across a tier. `R23.zero` lets it end only in disagreement or in 0, and bounds the zeros by the luck of the draw.
- **A conflict over a beginning** is excused only in the trial `redated`. It had been in any appeal.
- **`P8.uncited` has cases:** an answer of "too early", which cites nothing, is appealed once the sites report. The row had looked at the last round, which has evidence whenever the appeal succeeds. No trial stages a report that cites nothing, which `R17` forbids.
- **`vanished` has a patience of 45 s,** since a page that was read now counts as deleted only after a whole patience. With 30 minutes, 14 such claims outlasted the first network of seed 221607, at 0cf3c7c9, and broke `P1.ends`. It must end final. Its twin `overwritten` keeps the 30 minutes.
- **Three rows follow rules that no trial had met.** `P1.rounds` counts a holder's appeals apart, `L12.left` wants 0 once cover has ended, and `A2` admits the network's repeat after a `keep`.

### A liar's beginning

The new specimen breaks `R6` once, and truly ([OUT1](bugs/OUT1-a-liar-set-a-stated-beginning.md)). Under `pays: once`, two wrong models of seven put a beginning ten hours early, and one had the first seat. The result states their time.
With one wrong model of four, that happened to 14 and 13 claims of 120, and to none on policies that pay by the incident. No payment changed. The row does not excuse it.

### Runs at a3f9b9a1

Other work kept the load at up to six times the 32 cores, so only some networks were run, each once. No result was lost, changed, came out of order or was paid wrongly.

| seed | networks | acknowledged | faults | outcome |
|---|---|---|---|---|
| 221607 | a, b, c, d, g | 117,064 | 124 | **failed:** `R6` twice, and `P8.reason` three times |
| 947889 | i | 11,878 | 15 | **passed** |
| 685034 | a, b | | | stopped within two minutes, to free the machine, and not judged |
| 195338 | j | | | the same |
| 541559 | 4 validators for 50 s, with `backups` and `lull` | 1,056 | 8 | **passed.** All four saved backups restored |

Both breaks of `R6` are OUT1, one under `pays: once` and one under `pays: every_time`.

Those of `P8.reason` are three claims on one story, which by chance began at exactly midnight. Every seat took that for a whole day of 50 hours, as C13 says.
The policy had been paid for the same incident under another name, a day later. The two spans reach over 74 hours, and an incident is 72, so the claims ended undetermined, by rule 11.
Nothing more was owed. But their `cause` is `disagreement`, though the honest seats agreed. The row is unchanged.

## Seeds 221607 and 685034 again, at fe2fbafc

Each network was run once, five at a time, on eight cores that other tests shared. That was too few. **Both seeds failed.** No result was lost, changed, came out of order or was paid wrongly.
The plan `change` found no turn in the first, nor `recover` in the second.

| row | 221607, of 89,766 claims | 685034, of 69,762 | cause |
|---|---|---|---|
| `R6` | 7 | 6 | The checker's. It wanted seats awaited under `pays: once` and `every_time`, and rule 11 does not. It now wants that there only if the terms may change within the span. Those records then pass it |
| `Z3` | 1 | none | The checker's. A node that SIGTERM was stopping answered 503. Only that reply, from that process, is now taken as no reply |
| `P8.calm` | 2 | 3 | The checker's own web was starved: its median reply took 4 to 17 s, and a page gets 5 |
| `R21` | none | 1 | So it was, at 11 s, while an appeal waited for deleted pages. The payout ended undetermined after twice its patience |
| `O2` | none | 1 | After six damaged disks, 19 nodes were not all ready within 164 s. All then said that they had caught up, and were ready at the next look. It was not traced |

The last three rows are unchanged, and no run on an idle machine has cleared them. `P8.uncited` held in 28 and 18 cases.

`Z18`, `Z19`, `Z35`, `Z42` and `Z54` came after these runs, with five trials and a new specimen, of seed 603835. It breaks no row.

## The same seeds at f25c97b0

They ran two to four networks at a time, each once, on eight cores that were still full. **685034 broke `Z44` once.** Its networks b, c and g were not run.

| seed | networks | acknowledged | faults | never struck |
|---|---|---|---|---|
| 221607 | all ten | 96,416 | 125 | `recover` on d |
| 685034 | d, i, j | 18,580 | 30 | `recover` on d |
| 685034 | a, e, f, h | 46,300 | 56 | |

**`Z44`, on e.** A policy was made just after a recovery from old images, watched every 5 s, and cancelled. Its sites then gave 44.25 hours against a threshold of 45.06, and 24 s later 45.875, while all four nodes were starved.
No claim was opened in the 283 s until the watch was ended, 175 s of them after all else had ended, so 500 was never paid. The record does not hold the watch's finding. It was the product's fault: [WATCH1](bugs/WATCH1-skipped-sites-hid-a-correction.md).

So `P8.calm`, `R21` and `O2` did not show again, and that clears nothing: their records are gone, and d's faults fell otherwise this time.

- **`R21`** was sought with real judges on a simulated clock, with deleted pages and a patience of 45 s. The payout stood with replies of up to 17 s, with any one outage of up to 40 s, and with a fifth of all fetches failing. With half failing throughout, one run in ten ended as the real one had: undetermined after over twice the patience, with a reason that names only a missing page. That is a fault which outlasts the patience, though its reason does not show so.
- **`O2`** is still untraced. `/readyz` also fails while a node's batches take over 10 s to come back, and the checker gives it 3 s. Either would fit nodes that say they have caught up.

`Z54` excused a node's webhook at every recovery after one that it came to with an old disk. The excuse now lapses at the next, once the webhook has been seen to go on.

## After the shorter path, at dd14bb19

That commit floods seals beside the log, draws a question by its own block, draws appeals ahead, streams blocks and packs votes anew. A tester who wrote none of it made the default run, once.
Other work raised the load to ten times the 32 cores. The run took twelve minutes.

| seed | acknowledged | appeals | faults | outcome |
|---|---|---|---|---|
| 19060 | 86,843 | 2,744 | 129 | **failed,** by the checker's `C3` alone. No liar lied in the protocol |

No result was lost, changed, came out of order or was paid wrongly. Three networks were recovered after losing disks, and every row had cases.

### `C3` broke 37,213 times in 88,134, and was out of date

The row took a hearing's age to be the question's date less the hearing's. A question is now [drawn by its own block and dated by the next](drawn-before-dated.md), so that is one block even for its own hearing. The records show that every case was of this kind.

- In each, the hearing has the question's own height. Wherever the records hold the next block's date, that is the question's.
- 22,260 of those questions were sent just once and have a receipt. Each receipt is under the root of the block that called the hearing.
- None of those hearings is dated before a client first sent its question. `P6` and `P7.denied`, which hold an answer against what the sites said after that moment, did not break.

The gap was over 3 s in 886 cases, and 73 s at most, since the log can halt between the two blocks. **So `asked_at` no longer bounds when the pages were read.** The moment of sending does, and PROTOCOL now says so.

The row now takes a hearing of the question's own block as new. Equal heights alone would have been looser than before, since a record could put a question into an older hearing's block. So both dates must also fit the blocks on either side,
and no client may have seen that block's seal before the question was sent. Three new planted lies hold that, and the old one is unchanged. All ten records pass the new row. [A second reader](changed-tests.md) has since checked this change.

### Two of the six kinds of traitor were honest

The plan `traitors` had two turns, `withhold` and `lazy`, and the liars counted no lie in either. The records have their reveals for the hearings of that time.
The lab's liars made a plan only for a hearing whose question their scenario knows, and the check's policies are in no scenario. That line is as old as bc6b24c1, and any other kind of traitor hid it, since the report adds up the lies of all kinds.

Neither kind needs to know the question, so each now has a plan for that case. `TestSomeLiarsNeedNotKnowTheQuestion` failed without it. No run on real processes has had the mend.

### The stub model crashed on a new request

A node now asks its provider for the size of its context, with a `GET`. The stub took that for a call, failed on the empty body and dropped the connection, about 10,000 times in the run. Nodes went on without the figure, as they should. The stub now answers 404.

### What this run does not show

- **Liars in the protocol.** Only their models were wrong. Nobody equivocated, censored or attacked the log, and no plan forges seals.
- **Streamed blocks,** which need over seven validators and a large block before them. Only the network of 19 and one that grew to 8 could have had them, and no row counts them. The larger was never paused.
- **The new spacing of checkpoints,** since the check has one taken every 10 s.

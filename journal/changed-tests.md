# A second reading of the tests that changed under rules 5

A fault test that fails may not have its limits, timing, workload or seed changed. If it is wrong, one as strict replaces it, and somebody who did not write the change checks that. This is that check.
It covers the changes in the table, and every change to an existing test from ef130b0b to 0343dae5, and one more to the simulator's closed loop. Where it could, it ran the old test on the new code.

| the change | was the old test wrong? | what was done |
|---|---|---|
| `targeted` among 40 ran three times as long | No. It passes, with 8 of 313 targets stopped, and so did five other seeds. The longer run stopped 10 of 863, so it diluted the part that had failed | Undone. The limit allows 9, so a change of timing may fail it again |
| The slow log's costs for a byte went from 15 and 20 µs to 19 and 25 | No. The old costs pass, and 15 µs gives the same block of 0.28 s as at fe2fbafc | The old costs are back, beside 25 µs |
| The hindsight rule `repeat` first claims some vague losses again | Yes. POLICIES.md says to claim a later part again once the earlier loss is in the ledger, and the old rule forbade that claim to pay | Nothing checked what those claims paid. The total must now be within what the oracle says is owed |
| The audit's test drops each lying node before it adds the next | Yes. It ended with five liars among seven nodes, and a client needs over a third of its nodes to bear out a result. It timed out, and gave no wrong bundle | Kept. Each lie is still the first reply that the client gets. But it passed with the client's check of the nonce taken out, so it now tells a lie that only the nonce shows |
| The outside check's `C3` takes a hearing of the question's own block as new | Yes. It took the next block's date for the moment of asking | Kept. The self-test catches all 234 lies, with the old one for `C3` and three new ones |
| The archive's test restarts a node before it expects 503 | Yes. True answers from a cache are allowed | It no longer tried a running node that loses its archive. It does again: each reply must be 503, or as before |
| The test of retries waits a day before both of its cases | Only for a question that names today | An award that reads the clock must again be refused on the same day |

## Two later changes

**The hindsight rule `invented` (4b86c907).** The rule says that losses which a payer invents never lower what a claimant is paid. One life in 3,000 broke it, with the seed 4908889651229126515: the claimant got 40 with the payer's claims, and 800 without them.

The old rule was wrong, and the product was right. The true loss had a vague date, whose span ran on until the claim. An amendment that cut the payout took effect at hour 252.
The test waits for the payer's claims to end, so the claimant asked at hour 252 in one play and at hour 251 in the other. With no invented claim, and even with no move to the payer's site, a claim at hour 252 also gets 40.
That is what [rule 6](../docs/POLICIES.md#6-only-what-is-sure-is-paid) says: a loss that may lie under two sets of terms gets the lesser award, and the result is `unresolved`.

The new rule was not as strict. It delayed both of the plays that serve as the standard, in every life, so it would have missed a sum that falls with time for any other reason. That included its second comparison, which had not failed.
The rule now makes the comparison at one moment, with no exception, and also both of the old comparisons at their old times. The first of those is excused only if a claim was left in doubt on a span that runs on, as the second always was.

**The API's test of a claim whose ruling is unresolved (94aca9bc).** It had gone from a ruling that was paid in part to one that was paid nothing, which is narrower. It now tries both, with all its old assertions.
The part payment now comes from an amendment, and not from an offer. After an offer, the network's own claim under the old edition finds the loss before the retry does.

Nobody else has checked these two stricter tests.

## Changes that were left

- The index of ids may take 36 bytes a result, where it was 28. Each entry now has a tag of its request. This is a looser limit on size.
- In the story `two_of_seven_down`, the same faults give the same answer 4.5 s later.
- A proposer now gives up on slow halls sooner, by design, and the test of its grace expects that.
- The replica's test of random restarts draws one number fewer, so its seeds give other logs. It asserts all that it did, and the sums too.
- Two of the replica's tests take their digests from the same cut of the shelf. They still compare the whole state.
- The store's tests of power loss skip a crash whose disk is the same, byte for byte, as an earlier one's. Under the race detector they take one case in eight, and `scripts/check` runs all of them without it.
- The simulator's test of its closed loop makes a megabyte cost 300 ms to spread, where it was 150. **That is weaker:** it no longer shows the effect at the fitted cost. It tests the simulator's model and no promise, and the old one failed by luck once questions took fewer bytes.

The rest follow a changed signature or format, add cases, or lower a budget.

The swarm's past failure 1105 does pass by luck. Its drain is too short, and no question hangs: see [DRAIN2](bugs/DRAIN2-a-drain-shorter-than-one-appeal.md).

Nobody else has checked the four stricter tests. Each only adds to what the changed test asked.

## The changes after b8e084f6

A later reading, again by somebody who wrote none of them, covered these.

| the change | was the old test wrong? | is the new one as strict? |
|---|---|---|
| The outside check's `R23` lets a divided claim pass if liars completed its bar (`swayed`) | Yes. Four of five honest seats read 55 hours, and a liar copied them. Promise 4 allows that | Yes. It needs a liar who left its own model's reading while liars were active, every honest seat on its own reading, and over half of the honest seats, where the promise asks for 40%. The planted lies for `R23` and `R23.zero` were all caught. None tried the exemption on a borderline claim, so one was added |
| `P8.patience` counts from the block that carried a question, and not from `asked_at` | Yes. The kernel counts from that block, and the next block gives the date | It is looser by that one block, as it must be. It never counts from before the client sent the question, and a claim that is given up half a second early is caught. No document said when the patience begins, and [counting.md](../docs/reference/counting.md#a-question-is-drawn-before-it-is-dated) now does |
| After a run, the outside check waits for a claim whose last readings are spread over its patience | Yes. It gave up after three minutes, and such a claim may rest for longer | Not at first. One resting claim excused a stall anywhere. It now excuses a wait only if every open question is on a resting claim's policy |
| The cure of RULED1 deleted three of the hall's tests, which expected a ruling under a meaner offer to be left unresolved | They stated the rule that the cure replaced | The new tests ask for the whole sum, which is stricter, with one exception that is told below |
| Two planted faults follow the lines that this cure changed | Their text no longer matched | Yes. Each still turns off the whole condition, and each still fails its test |
| `TestOffersShrinkNoRuling` plays 80 lives in place of 40 | With 40, it breaks no rule, but only 9 lives pay, and it wants 10 | Yes. It still plays the first 40, and wants 10 |
| V31's test moved to `internal/node`, and lost the checker that it had borrowed | No | No. See below |

**A ruling could be called `denied` while an earlier edition still owed.** That happened if an offer changed the prompt or the sources, and awarded nothing. One of the deleted tests had forbidden it, and no new test did.
Such a ruling is now unresolved again, which `TestARulingIsNotCalledAllThatIsOwedWhileAnEarlierEditionMayOweMore` checks.

**V31's test had become much weaker.** The old one held every reply to about twenty promises. The moved one checked only that claims were taken and ended, and it let a claim that never ended pass as the known bug.
It has its five policies, its changing story, its cut, its rival change and its half-signed change again. It also checks these again, and no failure of them passes as the known bug:

- Every claim ends. No status goes backward, no result changes, and a key takes no second claim.
- Every node proves the same results in the same order.
- Every clear claim gets the right award, and the payments follow the order of positions until the cover runs out.
- Every acknowledged appeal is heard.
- The leaver stops with code 6, and no validator panics or is blamed for false shares.

It is still narrower than the old test. It sends no batches or bad requests, and reads no lists or events. It does not check receipts, draws, counts, windows or the removal of old key shares.
`scripts/check-promises` covers that ground, but CI runs only its self-test, which has no faults.

The stricter test passed 20 runs of 20, three at once on two cores, and two of two under the race detector. It failed when we planted a fault in the limit on payments. Nobody else has checked it.

## The cure of OFFER1

Somebody who wrote none of [this cure](bugs/OFFER1-denied-while-an-earlier-edition-owes.md) read it.

**The hindsight tests are as strict as before.** They excuse some differences after a claim with the note `beginning_in_doubt`. The cure gives that note to more claims, which would have excused more.
The changed line leaves out the claims that have `AwaitsEdition`. The books set that only on a claim that had no such note before the cure, so exactly the same plays are excused.

**The outside check needed no change.** After a move, its trials expect sums, and none expects a note or an outcome that the new rule changes. So it does not test the new rule either. Only the hall's tests do.
One run of the outside check on the cure broke no promise. It had four validators, the seed 4417, 70 seconds of light load and no faults.

## Restoring a backup of rules 5

`TestNeitherANodeNorARestoreGuessesAtAFormat` required `restore` to refuse the format just before today's. That is now format 7, whose backups must restore.
The test names format 6 in its place, which is the format that it named at the release of rules 5. `TestABackupOfFormat7IsRestoredButNotRun` checks that a node still refuses to start on format 7.

## The strict reader

A tester of those fixes read these changes, and found each as strict as before.

- `TestStalledReadersCannotFillANodesMemory` and `TestStalledStrangersShareOneBoundOfBytes` made their args large by repeating a member 571 times, which is now [refused](one-meaning.md). They use a long number instead, and have 8,003 bytes where they had 7,995. Their limits are unchanged.
- `TestEveryRouteServesItsOwnCallersAndNoOthers` let a key with only `manage` choose keepers. It now expects that to take `read` too ([WIRE13](bugs/WIRE13-a-blind-key-adds-a-reader.md)).
- The API tests' stand-in for a node woke every stream whenever it was asked whether it was level, though it had no new block. A stranger's stream now asks that too, and so spun in virtual time. The stand-in now wakes none then.
- `TestNothingGoesUnread` read `slots` into a field named `Slots`. The field now has that tag.

## Retries and the adjuster's list

Nobody else has checked these yet.

- The Python SDK's `test_an_unresolved_claim_is_retried_and_ruled_on` expected a claim and its retry both to await a ruling, which was [RULED3](bugs/RULED3-a-claim-and-its-retry-both-await-a-ruling.md). It now expects only the retry.
- `TestARetryAfterAMoveIsHeardUnderEveryEditionThatCouldPay` expected the only retry after a `keep` to name the old edition, which was [DUES2](bugs/DUES2-a-retry-after-a-keep-was-denied.md). It now expects a retry that names none, and a second question under the old edition. The sum that it expects is the same.

## The backup of a halted node

A second reader found this as strict as before. `TestAHaltedNodeCanBeBackedUp` forged an earlier backup that named a later block, and held no data. A backup's last block is now read only if it holds data, so the forgery has some. Its assertions are unchanged.

## The twin

A second reader found these as strict as before, but for one gap, which is closed: a matter that was made anew within a block was not compared. See [restored halls](restored-halls.md).

- The hall's stage compares its twin through `lab/twin`, which covers more of each block's effects than before, and remembers nothing. So `TestALiarsVoteWithOneSiteTooManyChangesNoOther` no longer asks for a cold twin.
- The planted fault "a last appeal needs no sure count" replaces the new line of that rule.
- Test stages now take a published template from the tests' table of parsed ones. So the meter of `cost_test.go` asks for a parser of its own, and still pays for each parse.
- One trial in 16 of the swarm rehearses its blocks and has a twin. Its scenario, seed and limits are unchanged.

## The cure of PRESS16

Two cases pinned the dropping of a word after a number, in a field with no unit. A tester of those fixes found both weaker. The first has its old case again ([QUILL2](bugs/QUILL2-a-count-of-people-was-refused.md)). The second cannot, since a unit of time in such a field is now asked about.

- `TestQuantities` read "4,000 or more people" with no unit. It now reads that under the unit `people`, reads "4,000 or more" with none, and refuses "4 or more lakh".
- `TestAFigureThatLosesItsBoundOrMultiplierIsAskedForOnceMore` gave "1200 minutes" for a figure that had lost its bound. It now gives "1,200".

## A period's request

A second reader found this as strict as before. `TestAPeriodNamesTheSameLastResultAfterACrash` spelt two members of its request in lower case, which the strict reader refuses. It now spells them as a node does.

## A busy and careless provider

`TestASeatCommitsThroughABusyAndCarelessProvider` failed once in CI, and in none of 400 runs by itself. Its first calls run at once. If the refusal is the last outcome that the judge hears, the judge rightly probes its model.
The mock answered that probe with a page's reading, which counted as a second malformed reply. It now answers a probe properly, and the count of pages leaves probes out. Every other assertion is unchanged. A second reader had it allow one probe at most.

## Reading an upgraded book

`saysWhatItSaid` reads eight replies at a time, with the same assertions. A second reader found it as strict as before.

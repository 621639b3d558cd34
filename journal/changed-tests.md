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

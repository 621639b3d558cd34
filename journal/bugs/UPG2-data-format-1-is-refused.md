# UPG2: data of format 1 was refused

**Found by** reading the promise that stored data opens in every later release. No program after fb83952 could open or convert its networks.

**Cause.** The upgrade had readers only for formats 4 and 5.

**Fix.** Nearly all of format 1 is format 4 without some fields, so one reader serves both, with the added fields tagged. Four things could not be left zero.

- Counts of open appeals and of a holder's open questions would have gone negative. The reader works them out.
- An appeal's reason had no note in the books, so its keeper would have dropped it. Such a text is held against the vote record, or else kept.
- The old program cannot read today's `signed`. So a stand-in serves until the operator has consented.
- A block was not synced before it was applied. So the check for quiet also reads the block that a node last voted for.

**What failed.** The first drill refused a quiet stop: a killed node had lost the very block that completed its last seal. The block that it voted for now counts toward that seal too.
In the second, every node had lost it, which leaves no height for the upgrade's seal. That stop is refused, and the guide and the drill stop rules 1 with SIGTERM.
The third cut short a seal that a waiting question had called for. That is rightly refused, so for rules 1 the drill now stops again, as the guide says.

**Tests.** `e2e/upgrade_format1_test.go`, on networks that fb83952 wrote, and `scripts/upgrade/drill.py OLD NEW 7`.

**Two more faults.** Rules 1 let a beginning join an incident from twice the tolerance away, and kept no note of it, so today's rules paid it again. A carried incident now keeps those bounds.
Making such a beginning an incident of its own would have swallowed the next three days' losses. The test is `TestABeginningThatJoinedAnIncidentUnderRules1IsNotPaidAgain`.

Format 1 noted a recovery only at those who took part, so a latecomer was not told that it had missed one. They now hand those on in `upgrade.json`, unsealed, since their lists may differ.
The test is `TestALatecomerOfFormat1IsToldOfARecoveryThatItMissed`. It adds the recovery to a specimen's mark: no specimen has had a real one.

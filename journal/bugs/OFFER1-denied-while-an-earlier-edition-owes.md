# OFFER1: a claim is called denied while an earlier edition owes it

**Fixed. Found by** comparing a ruling with the validators' own result, in a second reading of the fix of [RULED1](RULED1-a-ruling-under-a-meaner-offer.md).

**How it showed, before the fix.** A strike began on day 25, and the policy would pay 1,000 for it. On day 30 the payer offered an edition that pays nothing. On day 70 the holder claims, and the validators find the strike.
The claim's outcome is `denied`, which users are told means that nothing is owed. The network also asks the claim under the old edition, and that second result pays 1,000.
If the offer pays 1, the claim is `awarded` 1, and the second result pays 999.

No money is lost while the old sources answer. If they do not, the second claim ends unresolved, and it is not on the list to retry. A holder who reads only the first result may then give up a loss that is owed.

**Cause.** A result's outcome speaks only for its own edition, and nothing in the result says that another edition is being asked.

A move with `keep` had the same fault. The first result was `denied`, with the note `outside_cover`, and the second paid 1,000.

**Fix.** When a claim that names no edition has been settled, the books ask whether an earlier edition may owe more. If so, the result gets the note `beginning_in_doubt`, which every verifier already reads as `unresolved`.
[The reference](../../docs/reference/moves.md#the-outcome-while-an-old-edition-may-owe-more) has the four cases. The code is in `internal/accounts/pay_earlier_editions.go`.

- The books try the claim's own answer, and any accepted answer of the old edition, under the old terms and on a copy of the ledger. Once the second claim has paid, that trial adds nothing, so a retry is resolved.
- The books keep one row for each old edition and set of args, for a year. It says when that edition last ended such a claim, and which answer is waiting for it. So a retry is also resolved if the old sources found less, or an adjuster has ruled that there was no loss.
- The note is added after the payment. A denial that had the note beforehand would skip the template's `settle.state`, and a later sum could then change.

**Options.** Only the last was built.

| option | against it |
|---|---|
| Mark every claim on an earlier loss, as for rulings. | Each retry would be unresolved too, even after a move that only replaces a dead site. |
| Have the first result wait for the second, or name it. | A payment would wait for dead sites, or a result's layout and all the SDKs' verifiers would change. |
| Only value the same answer under the old terms, and store nothing. | It misses a loss that only the old sites report. It stays unresolved for ever if the old sites report less. |
| Mark every result until the old sources have had their turn. | After a dead site is replaced, every award in full would be unresolved. So this is done only for denials. |
| **Value the answers so far under the old terms, and remember what the old edition has said.** | One more kind of row, and the limits below. |

**Limits.**

- An award does not wait for old sites that stay silent until it is final. If they then report a greater loss, the first result has said `awarded` for less.
- A denial waits for them only once. After the second claim has ended unresolved, a retry with the same answer is `denied`, unless the old terms would pay for that answer.
- If the prompt has changed and the old sites are dead, retries stay unresolved until an adjuster rules on the second claim, even if the loss was paid in full.
- Policies with `pays: once` or `pays: every_time` are not covered. They have no ledger, and each of their moves needs the claimant's consent.
- A marked claim is on the retry list and on the adjuster's list, like any that is unresolved. That includes a claim by a watch or a sweep. The second claim's payment does not take it off.

**Tests.** `TestAClaimIsNotDeniedWhileAnEarlierEditionOwesIt` and the others in `internal/hall/earlier_editions_test.go`. The hindsight tests excuse some differences after a claim in doubt. They do not count this note as such a doubt, so they are as strict as before.

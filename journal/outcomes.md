# "Nothing is owed" and "it cannot be told"

## The problem

A result said what was paid. That is 0 when two sites report 31 hours on a policy that pays over 48. It is also 0 when they report "more
than a day". The first is a denial, and the second is a question that nobody has answered yet. The README's one-line example read only
`paid`, so an application built from it turned down both claimants.

The product made the same mistake in three places. The filter `outcome=denied` and the CSV column called every conclusive answer with no award
denied, the claims desk showed it in red as "Denied", and `contract try` printed `award 0` for both. An exam on real pages had to ask each
question twice, once for each side, to learn which it had got.

## Every way to get less

We went through `contract/award_worth.go`, `contract/award_ruling.go` and `rules/payout`, and asked of each path whether the sealed result shows it.

| how a result comes to pay nothing, or a part | what is sealed | outcome |
|---|---|---|
| no count passed, or the contract failed | undetermined | unresolved |
| no report yet, or the sites conflict | an inconclusive answer, often with **no note** | unresolved |
| `too_early_if` or `not_before` | an inconclusive answer, or the note `too_early` | unresolved |
| bounds, or sites that differ, across a threshold | `across_threshold` | unresolved |
| the least of a graded award | `at_least` | unresolved |
| bounds on which the award cannot be worked out | `not_worked_out` | unresolved |
| no beginning, or a vague one | `incident_undated`, `beginning_in_doubt` | unresolved |
| an earlier edition may owe more ([OFFER1](bugs/OFFER1-denied-while-an-earlier-edition-owes.md)) | `beginning_in_doubt` | unresolved |
| the only report is of an incident after the claim | `began_after_asked` | unresolved |
| the figures do not pay | award 0 | denied |
| the deadline's answer does not pay | award 0 | denied |
| the incident is wholly outside the cover | `outside_cover`, **sometimes with an award above 0** | denied |
| it was paid before, or a deductible or limit takes it | an award above 0 | awarded |

Seats agree on an award of 0 only if they give the same reason for it (`Ruling.Agrees`). So a count that passes has a bar of seats
behind the difference between denied and unresolved, and a lying leader cannot choose it.

## Options

| option | for | against |
|---|---|---|
| Seal an `outcome` in each result | No SDK needs a rule. | The layout of a result changes in three SDKs. Old results have none, and an upgrade does not rewrite them, so the rule is needed anyway. |
| Let the node add it beside the proof | Simplest. | One node could tell a payer "denied" of a claim that is still open to a retry. |
| **Derive it from the sealed answer, award, payment and notes** | Old results get one, and nothing stored changes. | The rule is written in three languages. |

We chose the third. `docs/vectors.json` has 25 sealed results, one for each case, and every SDK must give their outcomes, whatever is written beside the proof.
A new note that leaves the sum open must be added to all three SDKs, and a test fails if a ruling's note is not sorted into one kind or the other.

## Wrong guesses, and close calls

- We first meant to read only the status, the award and the notes. "No report yet" has no note, so it would have been denied. The rule reads the answer too.
- `began_after_asked` looks like a denial, since the reported incident is plainly not the claim's. But the sites then say nothing of the incident that
  was claimed, and a later story often replaces an earlier one on a page. So it is unresolved.
- `link_unread` changes no outcome. The sites that were read did settle the sum, and otherwise either side could unsettle any result with an invented link.
- A claim whose loss was paid before is `awarded`, with `paid` 0. Calling it denied would say that there was no loss.
- `contract try --json` already had a key `outcome`, which holds the award as text, and scripts read it. The new outcome is under `result`.

## Results of earlier rules

Rules 4 could pay less than an award because a beginning was in doubt, with no note. Those old results look the same as ones that met a limit.
We first showed them all as `awarded`, which was [OUTCOME1](bugs/OUTCOME1-an-old-short-payment-is-awarded.md). They are now all `unresolved`.

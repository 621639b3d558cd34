# Evidence and time in templates

**The problem.** An independent review could ask 2 of 22 real questions as they were worded. Reports have no predictable address, silence counted
as a vote, sites that said 50, 60 and 72 hours paid nothing on a threshold of 48, a template had no notion of time, and the examples paid one closure
under every new key. These choices were made by reasoning and by tests of single cases. None was built both ways.

| choice | instead of | why |
|---|---|---|
| A bound is a value of the answer, and is awarded the least that it comes to anywhere within it | reading "more than 48" as 48, or refusing it | 48 does not pay on "over 48", and refusing loses a plain report. A seat knows no threshold, so it must pass the bound on. |
| That least is sought at both ends and around every number that the award reads | the two ends alone | An award for "outside 74 to 75" is the same at 70 and at 80, and differs between them. A threshold that the award computes is still missed, which matters only if the award both rises and falls. |
| An interval across two tiers is awarded the lower | awarding nothing | Every reading agrees that the lower is owed, and a later claim can be paid the difference. |
| One site's 5,000 and another's "more than 48" give "more than 48" | giving 5,000, which the bound does not contradict | Only what a quorum vouches for may pay. |
| Sites must agree on a number unless the template says `combine` | `largest` by default | With two reports, `largest` takes the lower without noticing that one is a misreading. The default notices, and reads again. |
| Data is read into typed rows | CEL over raw JSON | Expressions stay type-checked when published, and a feed that changes its form fails loudly. |
| An incident is dated by a field of the answer, which can be `only_if` another | a beginning in every answer | Models would have to agree on when a closure that never happened began. |
| Params that the subject reads cannot be amended | asking under the newest terms | An insurer could name dead sites after a closure, or a holder move the policy to a port that had closed. |
| A deadline that has passed is part of the subject | the subject without it | A hearing from before the deadline could otherwise turn its silence into a "no". |
| Args cannot be text, and their slugs are short | leaving it to `lint` | One plea in the subject reaches every seat. A slug of 40 characters can still spell a short one, which is a known limit. |
| The time zones are a file in the repository | Go's `time/tzdata` | That is only a fallback: the machine's own zones come first, and they differ. |

## The median of answers with several numbers

The answer nearest to the field-by-field median is not safe. If honest seats say (0, 2) and (2, 0) with a tolerance of 2, liars can make the
medians (0, 0), and offer (-1.9, -1.9), which is nearer than any honest answer and alike with none. So the nearest must also be alike with over half
of the weight. `TestAMinorityCannotMoveTheMedianAwayFromAllTheRest` tries 3,000 such cases.

## Real rules

We read 30 of 2,000 rules of prediction markets, drawn with Python's `random.sample` and the seed 5. They brought three things into the language: a row's
field at an index of an array, for exchanges' candles; a deadline whose answer is any answer, for "Other" and "50-50"; and `too_early_if`, for markets
that resolve Yes at once and No only at the end. [RECIPES.md](../docs/RECIPES.md) has their common forms, and what still cannot be written: broadcasts,
maps, pages that need a script or a login, and an order of precedence among sources. That reading was by the language's author, so it is no measure
of what a newcomer can express. [An independent review](thirty-rules.md) measured that, and the order of precedence came of it.

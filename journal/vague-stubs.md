# Vague stubs, and checkers for one sum

## The problem

Every stub page gave the minute and an exact figure, so no simulation met the reports that real news is made of. The checkers also refused any answer with a span, and paid by incidents.

## The checkers' payment rule

Both were written from the seven rules' words, by somebody who had not read the ledger.

- The lab's policies are never changed and have no deductible. What one owes is the heaviest set of losses that are surely apart, up to its limit: a recurrence of six lines, which a test holds against every subset.
- The outside check has amendments, renewals and later parts. It keeps, for each loss, the best ways of ending with that loss (`promises/check/money.py`). Trying every subset would not do, since a busy policy has dozens of losses.
- On the record of the old rules, the new outside check objected to one payment only. That was a claim out of order past a lowered limit, which the new rule changes on purpose.
- Two scripted trials expect other sums. A closure that is redated to hour 80 is paid then, and not at hour 90. A loss that only an offered edition reports now gives its terms to a later part.
  The trial of a later part used a raise, under which the part now has its own terms. It runs with a cut too, which keeps the old total.

## Where the vagueness is

| option | why, or why not |
|---|---|
| by incident, the same on all its sites | Simple to grade, but it never mixes a dated site with an undated one, and the ruling's hardest cases are those. |
| by report: one draw for each site and incident | **Chosen.** All readers see the same page, so honest seats can agree. |
| by reading | Kept as `models.vague`, at a small share. It is noise between seats, like `models.wrong`. |

A vague page carries only the start of its period and its rounded figure, so a stub model cannot know more than it read. The simulator has no prompts, and calls `ReadDates` itself. A test holds that against a real desk.

## Which claims must be settled

The first definition asked for a settlement wherever most sites gave some date, and allowed only figures with the true award. With 25 validators, 16 of 1,883 claims then counted as undetermined, and 2 as wrong.
There were two causes.

- The definition counted a site that lies as a witness, if its lie had the same award. That was its own fault, and a witness must now tell the truth.
- A site that named a week could not help to deny a claim. Beside "more than 20 hours" and "23 hours" from two dated sites, a claim on 107 hours was unresolved. That was the ruling as it then stood, so the definition was narrowed to fit it.

The next run, with 60 validators, showed what that ruling cost. A claim with a dated site, a vague one and a silent one waited over 40 s in each hearing for a site that could not make it pay, and two appeals outlasted the drain.
An appeal on unchanged pages could also reopen a denial. The ruling was mended, and the definition is the wide one again. The scenario's limits are the default ones, and were set before its first run.

## Not in the swarm

A trial drew the keys in random scenarios. It was stopped after about 55 of them, when four had failed. In three a question never ended, and one of those fails in the same way with no vague key, under rules 4.
In the fourth, with `noise`, an answer of "over 344 and at most 403 minutes" was called `awarded`, though a tier began at 402. So the swarm does not draw the keys.

## Payments under vague dates

Holding each incident to its own award gives false alarms. A loss that is dated by its month hides a second loss of that month, and a later claim on either may bring the money. So such a policy is held between two totals.
`false_outcomes` compares each claim with what exact dates would have brought it, which only the lab can know.

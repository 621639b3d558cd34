# Vague reports count for what they prove

## The problem

A reply had to be exact, or it was thrown away. A page that reported an event and gave no day was sent back to the model as malformed. The model then said
"not reported", which is silence, and silence closes a market on "No".

The stub models hid this, because their pages always give an hour. An exam of 40 questions on 48 real pages showed it. The labels are model-labelled, and each figure is of one run.

| | before | with the first prototype |
|---|---|---|
| right, of 32 answerable, with replies by a reader who knew the pages | 22 | 31 |
| right, of 27 other answerable questions, by a model that saw only the prompts | 17 | 24 |
| a false final "No", among those 27 | 2 | 0 |
| right, of 25 cases on invented pages | 14, with one wrong payment and five wrong denials | 25 |

Seven of the first ten misses had one cause: an event with no day. The wrong payment was a lost correction. Two sites said 53 hours, their undated follow-ups said 31, and the claim was paid on a threshold of 48.

Two other studies found the same gap from the other side. A small real model dated 8 of 18 events "today", and 7 of those dates were after the page's own publication. One closed a market on "No".
And "this morning", published on a market's closing day, was a span of 50 hours that ran past the close, so the market never resolved.

## The rule

**A report proves a span, and is paid what holds throughout it.** The model names a period, and the program works out the ends. A past event ends at its page's last change.
An undated one begins in 1900. The rules as they stand are in [JUDGING.md](../docs/JUDGING.md#a-vague-report-counts-for-what-it-proves) and [CONTRACTS.md](../docs/CONTRACTS.md#vague-dates).

## The choices

**Where a span ends.** Seats must give the same bytes, or a paying claim calls every validator. So the page's last change is rounded up.

| rounded to | what happens |
|---|---|
| nothing, as in the prototype | a page that stamps each response with the time gives every seat another span, and no reading is shared |
| the day | "this morning" in New York still runs past that day's close |
| the hour | a page from 23:40 in India runs past midnight there |
| **a quarter of an hour** | every zone's midnight is such a boundary, so a page from before a midnight stays before it |

**A date after its page.** It could be taken as undated, since the model has probably slipped. But the page may tell of a plan, or may have been changed without saying so, and an undated report would then
pay a market on a late event. It could be repaired, but a repair is what taught models to say "not reported". So the site is unclear.

**A plain day and the policy's zone.** A day with no offset used to be read in `incident.zone`, and the prototype even dropped the model's offset there. The 10th in Tokyo begins on the 9th in New York, so that paid
a loss from before the cover. A day is now 50 hours unless the model gives the offset. The cost is that a change of such a cover waits until today is over everywhere.

**Undated sites beside dated ones.** Two undated sites must not block two dated ones by saying less.

| option | result |
|---|---|
| rank every site as it stands | two dated and two undated sites pay nothing |
| lend the undated sites the others' date, as the prototype did | under `combine: largest`, two dated sites that say 31 hours and two undated ones that say 53 **pay**, though the undated ones may mean last year's closure |
| leave undated sites out | their corrections are lost |
| **rank both with the lent date and without those sites, and take what holds both ways** | the first case pays, and the second is unresolved |

The same rule serves sites that name a month, with one addition: a month that lies within the cover proves a payment by itself. Without that, two early reports of "20 hours so far" would have blocked two later ones of "53 hours, last week".
It also serves a market's past time, which the prototype had left out.

**Appeals.** The prototype ranked a vague site as it stood. So follow-ups with no date overturned a dated payment once the first articles had expired, and so did a page whose stamp of change had moved past a market's close.
An appeal now rules twice, with such sites taking the old date and with them silent.

**The count.** Two spans are alike if they overlap, so an invented hour was alike with every undated vote, and a liar who was drawn first could have a result show it. Requiring equal periods would split
honest seats that chose a day and a week. So agreement goes one way: a seat that gives the day agrees with the week, and not the reverse. A vague span of an incident is always vouched for by a sure bar, even in a denial, because a policy remembers its denials.

**Awards with a calendar.** An award that used `at` or `date` was tried in each hour of a span, and gave up after 64. With such an award the prototype scored 27 in place of 31, and its answer was to have authors avoid those functions.
Now each time that the award works out without the answer is evaluated once, and is a threshold. Only `clock`, `weekday` and the like are still tried hour by hour.

**"Nearly"** reaches a tenth below its figure, or a fifth if that has one significant digit. These shares are a judgment. One page of the exam calls $449,000 nearly half a million, and the rule was chosen with that page in view.

## What failed

- Widening "about" by 5%. Stub models that keep the word then disagreed with those that drop it, and agreement on `port_closure` fell to 42%.
- Taking an undated loss to be from the last 30 days. A follow-up two months later would be a new incident, and be paid again.
- Barring a month, like an undated report, from being the event that other sites back. The oracle found that a site which was down could then turn a payment into none, so seats would have disagreed by luck.
- Using the first hearing's rule as an appeal's fallback. It drops vague sites, where an appeal must count them as silent. The oracle found a denial that two sites of four then turned into a payment.
- Requiring every denial to hold both ways. In simulation, a claim with one dated site, one vague site and a 404 waited 43 s in each hearing for a site that could never have made it pay. An appeal on the same pages could also turn a denial into an unresolved claim.
  A denial now stands unless enough of the closer sites leave a payment possible.

## How it is tested

The oracle of `internal/rules/ruling` has vague and undated words, and checks every hearing of two to five sites, as a cover, as a cover that combines and as a market.
`internal/judge/runner/vague_test.go` runs the 25 invented cases, and 18 more, from pages to a ruling.
`internal/hall/vague_test.go` follows vague reports through appeals, twins and a policy's memory.

`cheaters`, `third`, `story` and `messy` kept all their limits in simulation, in one run each at 40, 60 and 100 validators, on the seeds 7301, 7303 and 7302. Their pages are all dated, so that shows only that nothing else was harmed.

## What it costs

- Undated breaking news pays no cover until a quorum of sites give a date.
- A loss that is known only by its month cannot be told from another in that month. A second one there is paid only once two of the claims are surely apart.
- Sites that publish on the day of a loss end its span at different times, so a seat reads the third site too.
- A page that is changed and does not say so can make a late event look timely, if a quorum of sites do that.
- A site that names a month can bear out sites that date two different losses in it. An appeal takes one of those for unclear, so it may leave such a payment unresolved. Nor is a site that is down waited for on the chance that it names such a month. That is the open bug [MONTH1](bugs/MONTH1-a-month-between-two-dates.md).

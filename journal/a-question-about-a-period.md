# A question about a period is asked about that period

## The problem

A review against public disputes over prediction markets found seven ways in which the examples closed on the wrong side, never closed, or paid too much, even with a
model that never errs. Its inputs were invented, and its expected results are model-labelled.

| | what happened | cause |
|---|---|---|
| 1 | A launch on 28 June, and another on 2 July, resolved a June market to No. | A later article supersedes an earlier one, which is then never read. |
| 2 | An article that recalled a launch in March resolved it to Yes. | The award had no first day. |
| 3 | A site's article was not read, and its silence gave a No. | Its sitemap index had a stale date for that part. |
| 4 | "This morning", on the closing day, never resolved. | A plain day is 50 hours, and ran past the article that reported it. |
| 5 | `18:30EDT` or `下午6点30分` was taken for a guess, and cut to its day. | The check knew 10 of the review's 30 spellings. |
| 6 | An automatic 7.0, two seconds from a reviewed 6.6, paid the higher tier. | The example took the strongest row. |
| 7 | A shock that was dated eight years ahead hid a true one. | The same. |

We had kept the dates out of a market's prompt on purpose, so that "by June" and "by December" shared a hearing. That is sound for an event that happens once. But at least 34 of 798 real rules
that cite credible reporting state a first day. The cure of 4 is in [vague-reports](vague-reports.md).

## Options for 1 and 2

| option | result |
|---|---|
| A first day in the award alone | Mends the false Yes, but the March launch then closes the market on No while it is still open. The later launch still hides the true one. Reasoned, not run. |
| A sentence in the prompt alone | Mended both in the review, with a mock that heeds it. A model that reports what the page says, as it is told to everywhere else, brings both faults back. |
| **A key, `period`, that the prompt, the evidence and the award all go by** | Right in all 20 stories of `lab/trial/market_test.go`, with a model that ignores the period. |

The cost is that markets with different days share no hearing, and that a seat reads every article after the close instead of stopping at the latest report. We have not measured either.

**The model is asked for the other occurrence's date, and not to keep quiet about it.** A model that judges the edges has to convert zones, and its mistake would be
silence, which closes a market. A date can be checked by rule. We have not tried this wording on a real model.

## What the rule had to allow for

- **Another date may be a correction.** "The launch was on 2 July" is either a second launch or the first one redated, and the answer's fields are the same. If it were always put
  aside, a corrected report would pay. If it never were, the losing side could wait for a repeat. So it is a doubt, which pays nobody, if it has words of correction or lies within the field's tolerance of the report.
- **In an appeal, silence upholds.** A cited page that was redated in place would have become silence, and kept the Yes. It now counts, and leaves that claim unresolved.
  Our first version took any linked page for a cited one. A test then showed that the loser could void a Yes by linking the July article, once the June one had expired. It now goes by the articles that honest seats relied on.
- **Sites may tell of different launches in June.** They used to conflict, since their times differed by over a day. Sites now need not agree on this field. Validators still must.
- **Sites may put one launch on both sides of an edge.** Those that put it outside were silent at first, so a minority could close the market on Yes. They now disagree: see [PERIOD1](bugs/PERIOD1-a-minority-dates-it-inside.md).
- **An undated report may be of any earlier occurrence,** so it settles nothing, unless the template says `never_before`. That is false by default.

`closes` stays a date in the example, so that programs keep their params. A `period` also takes times.

## Stale indexes

Reading every part of a small index mends the review's case, and leaves the same fault in any index of over twelve parts. So an index's dates now only order the reading, and a part that was not read is never silence.

Treating an old unread part as an ordinary gap was the simplest rule, but a gap also stops a report that was found, so every site with a large archive would have lost its voice. An old part therefore only keeps
its site from being silent, and a feed or a search that reaches back makes up for it. The price is up to twelve fetches where there was one, and that a site with only a large index cannot give a deadline's No.

## Hours

The check was one regular expression. It is now a reader that looks at the words around each number, after the digits of every script, and numbers in words, have been written as 0 to 9.
It must still tell `a las 18 horas` from `durante 18 horas`. A spelling that it misses costs a market its answer only near an edge, and never gives a wrong one.

Dropping the check was no option, since models do guess an hour for "in the evening".

## Earthquakes

| option | result |
|---|---|
| Drop an automatic row only if a reviewed one is close to it | The duplicate is often listed first, and a watch would pay it in those minutes. |
| Drop all automatic rows | A reviewed 4.0 is then the strongest, and a claim on a 7.0 that awaits review is *denied*. |
| **Answer with the strongest reviewed row, and with nothing while a stronger one that is no duplicate awaits review** | Chosen. A feed with no status counts as reviewed. |

A row from the future is left out by the product, and not by the example's `where`. An expression may read only the day, and a subject that reads it changes at every midnight. Stored templates gain this way too.

## What is left

- A correction in another article, with no word of correction in its passage or its page, and a date that is further off than the tolerance, has the form of a second launch. Only the model can tell, by answering "disputed". That is a [limit](../docs/LIMITS.md#wrong-answers).
- An automatic row that is stronger than every reviewed one, and is never reviewed or deleted, leaves claims too early until they name a span of time without it. That is the open bug [QUAKE1](bugs/QUAKE1-an-unreviewed-shock-delays-another.md).
- A site with only an index of over twelve sitemaps gives no deadline's No. That is the open bug [SITEMAP1](bugs/SITEMAP1-a-large-index-is-never-silent.md).

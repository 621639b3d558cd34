# An exam on real news

## The problem

Every test and scenario used stub models on invented pages. Those pages give an exact time and an exact figure, and the stubs never leave a field empty.
So nothing measured the one thing that Tallyhall is for. When a capable model first read real pages through our prompts, it got 17 of 27 answerable
questions right, and two ended in a false final "No".

## What we built

`tallyhall-lab exam` puts 40 questions on 48 real pages to a validator's own judge: 12 markets on events, 14 covers, 7 figures, 2 choices and 5 standards.
Thirteen use several sites, and nine are on pages in other languages. Eight cannot be answered from their pages, and must be left open.
A model wrote the questions and their labels, before any run. Another 40, dealt by the same shuffle, are kept out of the project, so that no rule can be fitted to them.

| choice | why |
|---|---|
| It grades outcomes, and not readings | Seven of the first ten misses were right readings that our own rules threw away |
| It also counts readings of reports and of silent pages apart | With a small model, a blank form in place of the schema raised the right readings of 78 from 26 to 42. It also doubled the invented reports. One total would have called that a gain |
| Prompts and replies are files, named by a digest of the prompt | A reader with no API can sit it, and a reply is never used for a prompt that has changed |
| No page or saved reply is in the project | Pages belong to their publishers, and a reply quotes them. A first version stored quotes as offsets into the page, which any change to the reader would break |
| It is in Go, and calls the judge directly | The first version was a script around `contract try` with a mock server. It had to ask each question for both sides, since a denial and an open award both showed as 0. An `outcome` ended that |

## Who may sit it

The model that wrote the labels also wrote the first replies, knowing the pages. Such a score shows what the rules allow a careful reader, and not how often a model slips.
A score counts only if the reader is *cold*: a capable model that has seen the prompts, and neither the labels nor the code.

## Scores

Each is one run, and model-labelled. Tokens are for one seat and one question, at four bytes each, without the provider's copy of the schema.

| program | questions | reader | right | wrong | unanswerable left open | input tokens |
|---|---|---|---|---|---|---|
| fe2fbafc | these | knew the pages | 22 of 32 | 0 | 8 of 8 | 4,139 |
| the prototype of vague reports | these | knew the pages | 31 of 32 | 0 | 8 of 8 | 3,650 |
| fe2fbafc | kept back | cold | 17 of 27 | 2 | 13 of 13 | 4,600 |
| the prototype | kept back | cold | 24 of 27 | 0 | 13 of 13 | 3,755 |
| **with [the mended form](the-form-of-a-reply.md), vague dates and periods** | **these** | **cold** | **31 of 32** | **0** | **8 of 8** | **3,690** |
| the release, with a new reader | these | cold | 31 of 32 | 0 | 8 of 8 | 3,690 |

Each of the last two readers answered all 97 prompts in one context, where a validator's model sees one at a time. No reply needed a repair, no report was missed, and none was invented on a silent page.
The rules were designed with these 40 questions in view, so the score on those that are kept back is the harder test. It has not been taken again.

The one miss is s13. One site dates two diagnoses to "last week", and the other to "earlier this month". That month straddles the start of cover, so the claim is unresolved where it should be denied.

The ten misses of fe2fbafc had four causes. Five pages dated their event only by a week or a month, and two gave no date. Two pieces of work failed by omission.
In one question two sites differed, on the same side of the threshold. Forecasts, rumours, other places and other languages caused no miss, against our guess.

## What the last reader found unclear

None of these cost an answer. We left the prompts as they were, since a changed prompt needs a new cold reader.

- Whether "announced Monday", or a clock time with no day, makes a date sure, and what offset to give when no place is named.
- Whether "so far" needs "at least", and what to write for "roughly".
- How much to infer from captions and teasers.
- How "In billions of dollars" goes with "write it with its multiplier".
- What to quote when a criterion is met by an absence.

## What it does not show

- **Corrections.** These pages have none, so the exam shows what the call for side lines costs, about a quarter of the tokens, and not what it is worth.
- **Finding the articles.** Each question names its pages. No feed is read.
- **Disagreement between models,** when it is sat from saved replies, since every seat then gives the same ones.
- **Small differences.** With 32 questions, one answer is three points.

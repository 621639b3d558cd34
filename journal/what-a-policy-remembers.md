# What a policy remembers

## The problem

A policy remembers the articles that spoke against a payment. A later claim may read one and find nothing in it. There are three reasons, and they need different results:

| why it says nothing | the claim should |
|---|---|
| it is a correction that has gone behind a paywall | not be paid |
| it is a correction, and the claimant has named a day that it does not answer | not be paid |
| it is about another day, or only a payer's rigged edition found anything in it | be paid |

The policy knew only what the article's votes had been. So it guessed, from six spans of dates and four marks of how each edition reads a page. Each guess moved the error to the other side:
[TWIN2](bugs/TWIN2-another-question-voids-a-claim.md), [EVID1](bugs/EVID1-a-denial-binds-one-prompt.md), [REDO1](bugs/REDO1-an-all-clear-voids-a-closure.md), [KIN1](bugs/KIN1-an-all-clear-for-another-day.md) and [LEFT1](bugs/LEFT1-a-hushed-retraction-is-paid-over.md) are one chain.
[EVID2](bugs/EVID2-a-correction-binds-one-edition.md), [REDO6](bugs/REDO6-one-more-field-loses-a-correction.md), [LEFT2](bugs/LEFT2-a-later-editions-correction-is-hushed.md) and [LEFT4](bugs/LEFT4-a-payers-fields-win-its-own-appeal.md) are another. No guess could be right, since the three cases have the same votes.

## The rule

Ask the page. If it still has its text, the claim's own edition reads it for the report's own day, and compares it with the report. If it has lost its text, it counts as gone.
Three of the six spans went, and so did all that was kept about editions.

## The options

**Whether the text is still there.**

| option | result |
|---|---|
| a digest alone | Exact, but a mended word or an advertisement makes a harmless article look hushed. |
| ask the old question again, with no digest | It costs no bytes, and bears edits. But a harmless page that only a rigged edition understood looks hushed, and a teaser with the first sentence looks whole. |
| a digest of the quoted passage | Honest seats quote different sentences, so no digest has a sure count. |
| a digest for each line | It bears advertisements, but takes about 40 bytes an article, against 2. |
| a digest that changes little with small edits | The loss of the one sentence that matters is a small edit. |
| **a digest, or else the length and the old question** | Chosen. The digest settles nearly every case at no cost in calls. The length catches the teaser that still answers. |

Only the last was built. The others were rejected on paper.

**What to ask of an unchanged page.** These were run on the hall's stories, whose model is a stub.

| option | stories that then paid what is not owed |
|---|---|
| only read it under today's prompt | 18 |
| also read it for the report's own day | 5 |
| **and ask whether it contradicts the report** | 0, once those five stories say that their page is a retraction |

My first guess was that the comparison alone would do. It would, with a good model. But all 18 stories then rested on one yes or no, and the lab's stub models say yes to any criteria.
The second reading needs no new skill of a model. The comparison is still needed where a template dates nothing, or a retraction does not answer a question on its own day. Neither has been tried on a real model.

**Liars.** The digest is that of most seats, and the length is the middle one. Quick liars can be most of the first seats, so a count climbs while seats differ on the length and either side could be liars.
It does so for the digest only on a policy that has moved. Elsewhere the old question settles the matter, and a site with three advertisements in turn would cost hundreds of seats.

**What my own attack found.** At first the weightier of two readings supplied the question. A claimant could then find a question that a long teaser answers, and have the teaser pass for the article. The first opposing question now stays.

## The cost

A name carries its time, length and digest in 13 bytes, where the time alone took 11. These are means over 80 questions among 100 validators in the hall's rig, with three articles whose addresses have 42 to 121 bytes.

| bytes | before | after |
|---|---|---|
| commitments of a claim that pays | 10,032 | 10,108 |
| commitments of one that does not | 2,668 | 2,684 |
| the same, if every validator sees another text | 2,668 | 7,199 |
| the record of a claim that pays | 1,987 | 2,007 |

The third row grows because no seat can name an article by its place. A template with no `articles` pays nothing.
A seat makes about four more calls for each silent opposing article on the claim's incident, and two more if it was edited. A policy keeps each article's prompt, if that has at most 2 kB.

## The archive

A policy kept 96 opposing articles for each party, and blurred the rest into 32 spans of time ([HOLD1](bugs/HOLD1-a-full-memory-voids-every-claim.md)). They now go to the shelf whole, in the order in which they were read.
An article matters only to reports that were published before it was read. So a claim searches from its own first date on, and a claim on a recent loss searches almost nothing.

I did not index them by the dates that they are about, since a vague beginning can be any width. Nor is the archive charged for: an entry is an address and about 100 bytes, and the question's result already keeps that address for good.

## The last review

On a policy that pays once and dates nothing, a claim with no review left was tied to a fallen twin by a shared source or article. Too few ties paid over a correction ([LEFT10](bugs/LEFT10-an-undated-twin-outlasts-its-reviews.md)), and too many voided a good submission ([LEFT14](bugs/LEFT14-a-shared-source-refutes-a-submission.md)).
More reviews had been rejected, since they can be used up too. But one that is heard only when the claim would otherwise become final cannot be, since nothing follows it unless the answer changes.

## What is left

[LEFT4](bugs/LEFT4-a-payers-fields-win-its-own-appeal.md) is open for an edition with other selectors, and HOLD1 past its new bounds. [LEFT6](bugs/LEFT6-an-appeal-voids-a-row-that-rolled-off.md) and [TWIN4](bugs/TWIN4-a-chain-of-reviews.md) are as they were. LEFT1's page has [the two limits](bugs/LEFT1-a-hushed-retraction-is-paid-over.md#the-limits).

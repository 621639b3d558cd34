# The claims desk

**The problem.** People who tried the explorer as claims staff could follow one claim, but not do a day's work. There was no list
of claims. A denial read "Nothing to pay", and so did "too early". To learn why, they had to find the threshold on another page.

## One true sentence

"This policy pays over 48" has to be true of any template, and an award is an expression that a stranger wrote.

| option | why not, or why |
|---|---|
| The template's author writes the sentence. | Not built. Nothing holds it to the award, and old templates would have none. |
| Read the comparison out of the expression. | Not built. Tiers, lists and negations would each need a case. |
| **Work the award out** at each number that the terms state, and on both sides of it. | Chosen. It needs no knowledge of the expression's form, and handles tiers and choices. |

A line is named only if paying changes exactly once, between two neighbouring values. So `hours > threshold * 2` and a band between
two thresholds get no line, and the sentence falls back to "which this policy does not pay for". A band whose two ends are both
computed, beside a stated line, could still go unseen.

The first version was false in two ways, which only the screenshots showed. It said "two sites report 30.75 hours" above two passages that said 31,
because that was one model's reading; it now says "about 31" when those who agreed differed. And it said "pays over 48" of a policy
whose page said 36, because an amendment had come after the incident; it now says "the terms in force at the time".

The sentence is not in an export. An export is verified by making it again, so any better wording would have spoiled every old one.

## The proof in the browser

Browsers have no BLS. The page loads the TypeScript SDK's verifier, bundled to 127 KB, and only on a claim that has ended. That keeps
to three verifiers, all of which pass the same vectors. The bundle is committed, so building Tallyhall still needs only Go.
The check catches a node whose data or API is wrong. It cannot catch one that also serves a false page, and the guide says so.

## A million policies

Search used to copy every id while blocks waited, and a list that few policies matched decoded them all in the same way. Both now give the hall back
after every 2,000. Totals and queues load beside the page and not before it, and the longer they take, the less often they are asked for.

Measured on a dev cluster of four validators with two cores each, with 1,000,000 policies and 5,000 claims, on a machine that was very busy.
Each is the median of three.

| request | ms |
|---|---|
| the first page of policies; those with a prefix | 146; 145 |
| a search for the middle of an id; for a claim's number | 294; 274 |
| the first page of claims; their totals | 141; 198 |
| the policies of a party that has only one | 2,418 |
| the policies of a template that has none | 2,908 |

The last two still read every policy, and would need an index by party and by template. From a cold start, Chromium showed the claims in 354 ms,
a search of policies in 631 ms, and a claim with its proof checked in 802 ms (one run each).

No network of 400 was run for this. A proxy blew a record up to 400 seats, a third of them wild. The chart of answers keeps its scale
by the median, since liars can hold a quartile, and draws the wild ones at its edge.

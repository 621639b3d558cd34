# E55: a date in a caption, a subheading or a related item became the page's

**Found by** an independent tester of the clients and connectors.

**How it showed.** A correction had "File photo: the port of Kessa on 3 March 2019" above its dateline. It was dated 2019 and passed over, and the old report was paid. A subheading did the same, and so did a list of related articles in JSON-LD.

**Cause.** The reader took the first short line with a date, and the first `datePublished` in a script. The judge then took its guess for sure, though the site's own feed said otherwise.

**Fix.** A caption or a heading dates a page only if it tells a time and nothing else. Of valid JSON-LD, only the nodes that describe the page are believed.
Other lines can mislead too. So if a date from the text rules an article out, and its own site lists it as published within the dates, the page is unavailable.

**Tests.** Rows of `TestDates` in `internal/web`, and `TestACorrectionThatSeemsOlderThanItsSiteSaysIsNotPassedOver` in `internal/judge/runner`.

**Cost, and what failed.** A site that lists an old article as new, and dates it only in its text, is unavailable. At first a date in markup was doubted too. That made a site unavailable whose feed merely repeats last year's article, and was undone.
JSON-LD that is not valid is still searched for its first date.

## Found by an independent tester of the fix

**What the fix caused.** A byline in a heading, or JSON-LD under `hasPart`, gave no date. A linked correction was then silent, and the old report was paid.

**What got past it.** A stray date within the template's dates, a photo's credit under a sitemap, related items in a script, and a `WebSite` node.

**Fix.** The reader says what a date rests on: markup, a dateline, a guess or an update. It prefers a dateline to a guess, and gives the other dates that may be the true one.
From those and the site's list, the judge works out the earliest and the latest that a page may have been published (`span`). Only the whole span rules a page out, or makes it older than another.

**Tests.** Rows of `TestDates`, and `TestADateInDoubtHidesNoCorrection` in `internal/judge/runner`.

**Cost.** A site is unavailable if a page's only date is a guess outside the template's dates, unless its list agrees. So it is if two pages differ and their spans overlap.

## Found by an independent tester of the second fix

**What the fix caused.** A byline such as "4 January 2027 · 5 min read" was only a guess, so a masthead's date beat it, and an old story that was linked passed as new and paid.
And an embedded post or a related article in JSON-LD outranked the page's own node, so a correction was missed.

**Fix.** Words in lower case make a guess only of a heading. An article's node outranks no other that may be the page. Two rows of `TestDates` test it.
A teaser below a dateline made a claim wait, and now puts it in no doubt (`TestATeaserPutsNoDatelineInDoubt`).

**Cost.** A script's dates for related items still widen a dateline's span, so a story that develops can wait under a sitemap. One of them may be the page's true date, and to ignore it could hide a correction. The marked test below has a row for it.

## A last attempt

**What failed.** Three more rules were built. Each mended its case, and was undone.

- To let any other article be later than one that says only when it was updated. An independent tester had a running story end undetermined, and a payer void a true payout by linking the first day's report.
- To make a site unavailable for a linked page with no date failed the story `finding`. One link to any undated page on a trusted site excused the validator, so a party could stop any claim.
- To doubt a date in markup that the site's list contradicts failed the same story. Feeds that repeat last year's article excused the validator, where the answer is that nothing was reported.

**Still open.** A report that says only when it was updated is of that day. A date in markup is believed, even that of a related article under `hasPart`, and a linked page with no date at all is silent. `TestACorrectionWithNoTrueDateIsNotPassedOver` shows each.
A linked old story that shows a second, recent date makes a claim wait, since either may be the true one, and to believe the wrong one once paid a claim. `TestAnOldStoryThatShowsASecondDateHoldsNobodyUp` shows that.

**A further attempt was undone.** It ranked a date under `hasPart` as a dateline, so that a conflict waited. That mended the case, but an independent tester showed on real nodes that a true date there then lost to any stray one in a script or a `meta`. A story from 2020 paid, and a listed correction was paid over.

## How it ended

**Fixed, with two limits.** No date is guessed any more: only markup, or the template's `date`, dates a page ([one site's voice](../site-voices.md)). An article with no stated publication is read and may object, and so may one whose feed contradicts its markup.
`TestACorrectionWithNoTrueDateIsNotPassedOver` passes, with a conflict in each row.

A time that is false in the markup and in the feed alike has the bytes of a true one, and is believed. A linked story with two dates in its prose and none in its markup may be an old story or a new correction, so it stops an answer until `date` is declared: `TestAnOldStoryThatShowsASecondDateIsNeverPaid`.

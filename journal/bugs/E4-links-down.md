# E4: an appeal did not wait for a link or a cited article that was down

**How it showed.** A cited article was corrected in place, or the payer linked a correction, and that page was down for 25 s. The old answer became final and was paid. Two reviews found it; the other called it X1.

**Cause.** An appeal passed over such a page, lest one that hangs void any answer. And a link that failed had no date, so an older article spoke first.

**Fix.** An appeal waits for every link that it cannot read, until `LinksDue`: the end of its patience, less a minute for the last hearing, or less half of a patience under two minutes. A parked appeal is tried again by then. After that a seat passes over a link at its first failure, unless honest seats relied on it. Then it never votes, and the question ends undetermined.

**Tests.** `TestAppealDoesNotWaitForALinkThatIsDown`, the judge's stories in `links.txt`, and `TestFinalAnswers/cited-down-in-appeal` on four real validators.

**Cost, and what is left.** Any appellant can hold its contract for nearly a whole patience, for each of its appeals. A link that nobody relied on, and that is down for all that time, is passed over. A link that answers 404 still counts as silence. A hearing's saved origin has a new field.

# E4: an appeal did not wait for a link or a cited article that was down

**How it showed.** A cited article was corrected in place, or the payer linked a correction, and that page was down for 25 s. The old answer became final and was paid. Two reviews found it; the other called it X1.

**Cause.** An appeal passed over such a page, lest one that hangs void any answer. And a link that failed had no date, so an older article spoke first.

**Fix.** An appeal waits for every link that it cannot read, until `LinksDue`: the end of its patience, less a minute for the last hearing, or less half of a patience under two minutes. A parked appeal is tried again by then. After that a seat passes over a link at its first failure, unless honest seats relied on it. Then it never votes, and the question ends undetermined.

**Tests.** `TestAppealDoesNotWaitForALinkThatIsDown`, the judge's stories in `links.txt`, and `TestFinalAnswers` on four real validators: a cited article that is down for 25 s, one that is down for good, and an invented link that hangs. In a run of the outside check on four validators, `P8.cited` and `P8.reason` held, and so did `P8.link` wherever the link came back in time.

**Cost, and what is left.** Any appellant can hold its contract for nearly a whole patience, for each of its appeals. A link that nobody relied on, and that is down for all that time, is passed over. The outside check counts that against `P8.link`, in its trial "link article down past patience". No rule can meet that and also keep an invented link from voiding an answer, since validators see the same in both. `TestACorrectionWhoseOnlyLinkIsDownForAWholePatienceIsNotPaidOver` shows it, and is expected to fail. A link that answers 404 still counts as silence, unless honest seats relied on it ([E18](E18-corrections-passed-over.md)). A hearing's saved origin has a new field.

# LEFT14: a source that all submissions share lets one's fall refute another

**Found by** a review of what earlier fixes had left.

**How it showed.** A template that pays once and dates nothing names a page of rules beside each submission's own pages. Other appeals use up a good submission's reviews. One more poor one falls, and the good one ends as `refuted`.

**Cause.** Since [REDO3](REDO3-other-submissions-refute-a-good-one.md) any shared source ties two such claims, even one that reports nothing.

**Fix.** Sources tie no claims. The claim's own pages are [read once more](LEFT10-an-undated-twin-outlasts-its-reviews.md).

**Test.** `TestASourceThatAllSubmissionsShareRefutesNone`.

# LEFT14: a source that all submissions share lets one's fall refute another

**Open. Found by** a review of what earlier fixes had left.

**How it shows.** A template that pays once and dates nothing names a page of rules beside each submission's own pages. Other appeals use up a good submission's reviews. One more poor one falls, and the good one ends as `refuted`.

**Cause.** Since [REDO3](REDO3-other-submissions-refute-a-good-one.md) any shared source ties two such claims, even one that reports nothing.

**What was tried.** Nothing since REDO3.

**Test.** `TestASourceThatAllSubmissionsShareRefutesNone` is expected to fail.

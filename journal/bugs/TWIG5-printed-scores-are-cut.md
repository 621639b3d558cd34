# TWIG5: a PDF's tight table of scores is cut

**Open. Found by** a tester of the reader's fixes.

**How it shows.** Chromium's print of a plain table of tennis sets or of innings is cut, and its rows cannot report. The reader had them right before [SEEN3](SEEN3-a-pdfs-digits-are-joined-doubled-or-split.md).

**Cause.** Close digits are taken for a spaced figure, unless initials such as `W D L` stand over their gaps.

**What was tried.** [LEAF5](LEAF5-ordinary-pdfs-are-cut-or-joined.md) added the rule of the initials. Figures that are spaced alike also have gaps that run through their lines, so that alone is not safe.

**Test.** `TestScoresUnderNumberedHeadingsAreRead` is expected to fail.

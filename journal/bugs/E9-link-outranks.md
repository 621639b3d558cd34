# E9: a link outranked the correction

**Found by** an independent review of evidence.

**How it showed.** A linked report beat a correction of the same day, and a linked notice beat a status page that has no date. A link that led from the primary site to a paper hid the primary's own report.

**Cause.** Pages were sorted by their own dates alone, and a tie went to the link.

**Fix.** A link that its site also lists is that listed article, and a list may add the hour to a page's day. A named page with no date is as of now. A link that leads to another site comes last. Articles that cannot be put in order are all read, and if they differ the site is unavailable.

**Tests.** `TestLinkOutranksTheCorrection`, and a story in `finding.txt`.

**Cost, and what is left.** A site that gives only days, and prints two figures on one, is unavailable.

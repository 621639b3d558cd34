# E14: the reader dropped corrections and added readers' posts, and did not say so

**How it showed.** A correction in an aside or a footer was dropped, and so was a body that is streamed in. A long post under `discussion` became the article. A sidebar lent its date, and a comment could make a report a wall.

**Cause.** The reader went by lists of names, took the first date in the markup, and never asked how much it had left out.

**Fix.** It keeps what the page calls a correction, and what reads as one within the article. It reads streamed parts, and knows more names for readers' posts. It takes no date from a teaser or a sidebar, and no wall's mark from a page with a date or comments. A page is marked as cut if only a sentence or two was kept, and far more prose left out. A first try went by bytes, and marked every short report with many comments, so that none could be silent; `TestFactsSurviveHTMLAndNothingElseDoes` now guards against that. On a dated page, prose that follows a whole article, outside its part, is left out under any name, and the page is marked as cut.

**Tests.** `TestReaderDropsWhatMattersAndDoesNotSaySo`, `TestReadersPostBecomesTheArticle`, `TestTeaserLendsItsDate` and `TestCommentTurnsAReportIntoAWall`.

**Cost, and what is left.** On the 181 pages of `TestNewsCorpus`, F1 went from 0.955 to 0.957; 4 are marked as cut, and none is unavailable. Readers' posts under an unknown name are still shown if they are inside the article's own element, if the article has under three paragraphs, or if the page's markup has no date. `TestReadersPostUnderAnUnknownNameInsideTheArticle` shows the first, and is expected to fail. A template's own selector for a site's article would mend it, and was not built. A page that is marked as cut may still report, though the part left out could correct it.

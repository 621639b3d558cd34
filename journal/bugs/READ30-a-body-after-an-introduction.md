# READ30: an article's body after a short introduction is not own text

A measure on publishers that the reader was not tuned on found it: 11 of 128 articles were unclear. It is only partly mended.

**Cause.** One paragraph and then a box of an unknown name is also how a brief with readers' posts looks.

**Fix.** More of the names that only a publisher can give are known: those of CSS modules, those in `data-testid` and the like, and joined words such as `bodytext`.

**Test.** `TestASummaryLeadsOnToItsArticle`. Those 128 pages were not at hand, so 330 others were given a plain introduction and no stated body. 52 were then unclear, and now 39 are. Most of those have only hashes or layout for names.

**What was ruled out.** A box that begins with the page's description, or that has its stated count of words, would vouch for more. But a stranger can write a post that does either.

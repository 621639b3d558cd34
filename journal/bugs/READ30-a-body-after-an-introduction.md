# READ30: an article's body after a short introduction is not own text

A measure on publishers that the reader was not tuned on found it: 11 of 128 articles were unclear. Part is mended, and the rest is a limit.

**Cause.** One paragraph and then a box of an unknown name is also how a brief with readers' posts looks.

**Fix.** More of the names that only a publisher can give are known: those of CSS modules, those in `data-testid` and the like, and joined words such as `bodytext`.

**Test.** `TestASummaryLeadsOnToItsArticle`. Those 128 pages were not at hand, so 330 others were given a plain introduction and no stated body. 52 were then unclear, and now 39 are. Most of those have only hashes or layout for names.

**What was ruled out.** A box that begins with the page's description, or that has its stated count of words, would vouch for more. But a stranger can write a post that does either.

**A second attempt.** A box might vouch for itself by what stands between its paragraphs. With `itemprop` taken out too, 65 of those 330 pages were unclear. Trusting a subheading left 55, an advert 58, and a captioned picture 59. None was kept: many sites let a post have a heading or a picture, and put adverts between posts.

**The limit.** The page in `TestABodyOfAnUnknownNameAfterAnIntroductionNeedsOwn` has the very bytes of a brief with one reader's long post, on a site whose classes are hashes. No rule can read the one and refuse the other, so it takes `own`.

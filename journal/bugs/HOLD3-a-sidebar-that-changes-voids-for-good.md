# HOLD3: a teaser or a comment that left an unrelated article voided a true claim

A tester of appeals put a teaser for the report beside an article on cranes, and later took it away. Every claim then ended undetermined.

**Cause.** The fix for apologies that stand in for corrections. An article was taken to have spoken if its site had, and must then never fall silent.

**Fix.** A seat says of each article that it names whether its own text spoke. It does not name one beside which a line only repeats the report. That costs at most a byte an article, in a vote and in a round.
An objection that stood only beside an article now ends when the site removes it.

The judge alone could not mend this: an apology may keep the article's date and the template's words, just as the cranes did.

**Test.** `TestLinesThatLeaveAnUnrelatedArticleVoidNoClaim`.

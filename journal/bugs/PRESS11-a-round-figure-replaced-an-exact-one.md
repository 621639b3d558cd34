# PRESS11: "about 500" replaced a site's exact 472

A tester of the way from a page to a vote found it. A market on 500 closed on Yes, and "about two days" denied a closure of 53 hours.

**Cause.** A later report superseded an earlier one, however rough its figure was.

**Fix.** If the report's passage has a rough figure, `WithExact` reads back to the site's last exact report. That stays as a doubt if the rough figure is within a fifth of it.

**Test.** `TestARoughFigureDoesNotReplaceTheExactOneThatItRounds`.

**Cost, and what is left.** One more article is read. The exact figure does not simply win, since a count may have risen. The words are English only, and must be in the quote. "About 500" with no earlier article is still taken for 500: widening it by 5% was tried before, and split the validators.

# SHOW4: a section was dropped because its id spelled its title

A tester of the reader found it. A correction under "Discussion" was lost, and the first figure was paid.

**Cause.** Any id with such a word meant comments or an advert.

**Fix.** In an article, or beside sections that are named likewise, it joins the rest.

**Test.** `TestASectionWhoseIDIsItsTitleMayObject`.

**Cost.** Readers' posts in the same markup can now object. Own text was ruled out, since they could then report.

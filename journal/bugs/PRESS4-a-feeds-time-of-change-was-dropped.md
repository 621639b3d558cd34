# PRESS4: a feed's time of change was dropped

A tester of the way from a page to a vote found it. Wednesday's article was corrected on Saturday, as only its Atom entry said. Thursday's superseded it, and the old figure was paid.

**Cause.** An entry had room for one date. A sitemap's change after the template's dates was dropped too.

**Fix.** `Entry.Edited` keeps the change from RSS, Atom, JSON Feed and sitemaps, and it widens the page's span. A change that every entry shares is the list's build, and is dropped.

**Test.** `TestACorrectionThatOnlyTheListDatesIsRead`, `TestALastChangeAfterTheDatesStillWidensASpan`.

**Cost, and what is left.** More pages are read. An old figure on a page that was only touched is now a doubt.

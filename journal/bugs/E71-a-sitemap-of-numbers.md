# E71: a sitemap whose addresses could not show the words was taken for silence

**Found by** an independent tester of the clients and connectors.

**How it showed.** Two sites had reported 53 hours, at addresses such as `/news/48213`, on sitemaps with no titles. The claim was finally denied. So was one about Málaga, whose address said `malaga`, and one whose title had a soft hyphen within the port's name.

**Cause.** An entry without the words was taken to be on another subject, even if it had no words at all. And the words had to match in their accents, with nothing invisible between their letters.

**Fix.** Accents and invisible breaks are dropped from both sides, and `ü` also finds `ue`. A list is blind if most of its articles have no title, and addresses that differ only in their numbers or are in another script than the words, and if one of those may be within the dates. Its site is then not silent, unless a list with titles reaches back. A report still stands, and an appeal goes on, as with a feed that has rolled over.

**Tests.** `TestASitemapThatCannotShowTheWordsShowsNoSilence` in `internal/judge/runner`, and `TestWordsAreFoundHoweverTheyAreSpelled` in `internal/contract`.

**What that caused,** as an independent tester found. A part of a sitemap with only `/news/2025` and `/news/2026` was blind, so its site could never be silent. An address that ends in a year, or a year and a month, is now not counted as nameless. Two rows of the first test show it.

**Cost, and what is left.** A site that offers only such a sitemap is unavailable unless a party links its report. A few nameless addresses among many with names are still passed over, as are numbers that may be years, or most sitemaps could never show silence. `TestANamelessReportAmongNamedArticlesIsNotTakenForSilence` shows it.

## How it ended

**Fixed.** An entry is ruled out only by a stated date, a title, or an address that spells three words of its own. Any other is fetched, and the words are sought on its page. Over 48 are a gap.
The test for blind lists is gone ([lists](../what-a-list-proves.md)). `TestANamelessReportAmongNamedArticlesIsNotTakenForSilence` and `TestAnEntryIsRuledOutOnlyByWhatItsListStates` pass.

That still denied a true claim whose report was at `/news/world-us-canada-48213`, if no other entry shared the section's name. Words are now a name only where they end the address:
`TestAReportUnderASectionsNameIsNotTakenForSilence`. The cost is that `/news/cup-final-replayed-48213` is fetched too, so a sitemap with no titles and over 48 such entries within the dates has a gap.

The limit: a report whose title or last words lack the subject's, and other news under that title, give every validator the same list. Both are passed over: `TestAnEntryIsRuledOutOnlyByWhatItsListStates`.

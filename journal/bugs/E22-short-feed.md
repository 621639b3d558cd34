# E22: a short feed was taken to be whole

**Found by** someone whom the record does not name.

**How it showed.** Two papers had reported 53 hours, and their feeds kept only the three latest entries. A seat voted "nothing reported", which is a final no after the deadline.
So it did for a sitemap of the last days' news, with few entries.

**Cause.** A list of under five entries was taken to have dropped none.

**Fix.** A feed, or a sitemap with dates, must reach back to the template's dates, however short it is. Only a search may be short and whole.
A first fix took any address with a query for a search, and so `?format=rss` too. Now the address must have one of the template's words in a parameter that searches have, such as `q`,
and must still be a search after its redirects. A search whose items are of an unknown form is unavailable, as a feed is.

**Tests.** `TestAShortFeedWhoseAddressHasAQueryIsNotTakenForSilence`, and two rows of `TestListThatHidesItsArticlesIsTakenForSilence`. The row "a short feed" of `TestWhichListsShowSilence` pinned the bug, and now wants no vote.
The sites of `TestReportsAreFoundAndWeighed` had nothing older than two days, and six of its stories then waited. Each site now has an article of a month ago too, and the stories assert what they did.
So do the feeds of the examples' sample pages, and those in the test of [G1](G1-why-credits-the-sites.md).

**Cost.** A site that is younger than the template's dates cannot show silence, since its feed is just what a short one is that has rolled over.
Nor can a search of few results whose words are in its path, under an unusual name, or not among the template's.

## Found in attacking the fix

A site that ignores `?q=`, and serves its three latest entries, was still taken to have searched, and the seat voted "nothing reported". Now each entry must show one of the template's words, in its title, summary or path.
Otherwise the list must reach back like any feed. Two more rows of `TestAShortFeedWhoseAddressHasAQueryIsNotTakenForSilence` show it.
The control "a search whose feed has few entries" served just such other news, and so pinned this. Its entry now names the port, and it asks for the same vote.

**Cost.** A true search that finds the word only in an article's body cannot show silence, unless it reaches back.

## A third fix: a second request

A feed that ignores the search still passed for one while it was empty, or while all its few entries had one of the words. So did a page of the latest news with a headline on the subject, or one with "no results" in it.
A true search gives the very same reply, so the seat now asks again. If the search found something, the same address must find nothing for a nonsense word. If it gave an empty feed, the address without the search must give entries,
and no headline on the subject, which the search should have found. Otherwise the list is a plain feed, which must reach back, and for which an appeal waits while it is empty. A report needs no such proof.

**Tests.** `TestAFeedThatIgnoresItsSearchAndLooksLikeOneIsNotTakenForSilence` and `TestASearchMustShowThatItIsOne`. The two controls of `TestListThatHidesItsArticlesIsTakenForSilence` served one reply to every query,
and so pinned this. Their sites now heed the search, and they ask for the same vote.

**Cost.** One more fetch for a short search, after the first. Subjects share it. A search that gives an empty feed, and nothing without its parameter, cannot show silence: name the site's sitemap beside it.
A site that does search, and leaves out what it has published, is believed, as is a feed that leaves an article out.

## Found in attacking the third fix

Two kinds of page still passed for a search, and the seat voted "nothing reported". One is the latest news with "no results" in a summary or in its headline, which got no second request.
The other repeats any word that is sought above the same news, as when a script would fill in the results. Its second request showed only that it repeats.

Now a page that says that nothing was found, and has headlines, must list articles without the search and not say so there. If a page only repeats the nonsense too,
the search must have an article on the subject which that page lacks. Seven more rows of `TestASearchMustShowThatItIsOne` show it.

**Cost.** A true search that finds nothing cannot show silence if it says so in words that the reader does not know. Nor can one that says so above other headlines, if its words are in its path or its blank form lists no article.

An empty feed still passed for a search if it was an old copy, such as a cache keeps, of a feed that ignores the search and has since filled and rolled over. The address without the search had entries, as a true search's has.
Now an empty feed must also be empty for the nonsense word. Two more rows of `TestASearchMustShowThatItIsOne` show it. The row "a feed that finds nothing, and has other news" had that request fail, which was then never sent.
Its site now answers it, and it asks for the same vote.

**Cost.** A third request for a search that gives an empty feed. A site that serves an empty copy for every search is believed, since those are the bytes of a true search that finds nothing.

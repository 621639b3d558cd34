# LEAD6: page one of an article proves silence, and closes a market on the wrong side

A tester who followed others' leads found it. The news was on page two, and a market closed on No.

**Cause.** Only data was checked for a next page.

**Fix.** A page is cut if it links to its own address with another page's number.

**Test.** `TestOnePageOfAnArticleIsCut`.

**Cost, and what was tried.** Later pages are not fetched, so such a question waits and may end undetermined.

**A second fix.** A list of names missed `?p=2`, and `?page=1` on a site that counts from 0. The link's words now count too: "2" or "Next", to the same path with a parameter added. `p` could not simply join the list, since WordPress numbers its posts so. The test is `TestASecondPageIsNoticedHoweverItIsNumbered`.

`tallyhall read` took a saved file for its site's front page, so a link to `/page/2/` cut it. A file now has a path of its own.

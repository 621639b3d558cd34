# LEAD6: page one of an article proves silence, and closes a market on the wrong side

A tester who followed others' leads found it. The news was on page two, and a market closed on No.

**Cause.** Only data was checked for a next page.

**Fix.** A page is cut if it links to its own address with another page's number.

**Test.** `TestOnePageOfAnArticleIsCut`.

**Cost, and what was tried.** Later pages are not fetched, so such a question waits and may end undetermined.

**Still open.** A link to `?p=2` goes unnoticed, as does one to `?page=1` on a site that counts from 0. `TestASecondPageIsNoticedHoweverItIsNumbered` shows this, and is expected to fail.

# MARK4: readers' posts became own text

A tester of the reader's fixes found it. With `own`, a post under "Discussion" was paid.

**Cause.** The fix of SHOW4 cleared the mark by which `own` leaves posts and adverts out.

**Fix.** Such a section keeps a mark that it may be one of those. A selector leaves it in the rest, and `own: article` refuses a page that may have posts.

**Test.** `TestOwnDoesNotMeanASectionThatMayBeOfPosts`.

# READ5: Entries that share a page keep only the longest title

A tester of the reader found it. A live page's entry on a bridge lost to a longer one on parking, and a market closed on No.

**Cause.** Entries were joined by address before any was judged.

**Fix.** Each entry is judged. The page is read if any fits, and has the span of all their dates.

**Test.** `TestEveryEntryOfAFeedIsJudged`.

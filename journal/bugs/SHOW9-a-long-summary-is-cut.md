# SHOW9: an entry was passed over though its summary had the words

A tester of the reader found it. A market closed on "no".

**Cause.** Summaries were cut at 1,000 bytes, with no trace.

**Fix.** They keep 32 kB each, and 2 MB in a list. An entry that is cut is fetched like one with no title.

**Test.** `TestALongSummaryIsWholeOrSaysThatItIsCut`.

**Cost.** Feeds of whole articles take more memory. Only marking the cut was ruled out, since every entry of such a feed would be fetched.

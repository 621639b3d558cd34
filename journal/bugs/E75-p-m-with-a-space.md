# E75: "3:15 p. m." was read as a quarter past three in the morning

**Found by** an independent tester of the clients and connectors.

**How it showed.** A Spanish paper dated its report "10:00 a. m." and its correction "3:15 p. m.". The correction seemed the older, and was never read, so the report was paid.

**Cause.** The reader of dates allowed no space within "p.m.", and took the "p" for a zone that it did not know.

**Fix.** It allows a space of any kind there, and before it.

**Test.** Three rows of `TestFind`, in `internal/web/date`.

## The afternoon in words

"3:15 de la tarde" was still read as the morning, and "下午3:15" as no time at all.

**Fix.** The reader knows words for the parts of the day in most of the languages whose dates it reads, after the time or just before it. No list is complete, so an hour up to 12 that is followed by an unknown word in lower case
gives only the day. So does one that its words do not settle, such as "12:30 de la noche". A page with no time may be later than any other of its day, so both are read. The test is `TestTheAfternoonInWords`.

**Cost.** A site is unavailable if two of its pages of one day differ, and one has such a dateline and no date in its markup.
An unknown word with a capital, or in a script that has none, is taken for a name or a zone, as in "10:04 Reuters". To doubt those would take the hour from most bylines.

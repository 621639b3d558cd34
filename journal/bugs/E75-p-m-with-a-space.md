# E75: "3:15 p. m." was read as a quarter past three in the morning

**Found by** an independent tester of the clients and connectors.

**How it showed.** A Spanish paper dated its report "10:00 a. m." and its correction "3:15 p. m.". The correction seemed the older, and was never read, so the report was paid.

**Cause.** The reader of dates allowed no space within "p.m.", and took the "p" for a zone that it did not know.

**Fix.** It allows a space of any kind there, and before it.

**Test.** Three rows of `TestFind`, in `internal/web/date`.

**Cost, and what is left.** None. Other words for the afternoon, such as "de la tarde", are not known. `TestTheAfternoonInWords` shows it.

# E84: a feed's `xml:base` was ignored

**Found by** an independent tester of the clients and connectors, from the code. A test then showed it.

**How it showed.** An Atom feed's relative links were resolved against the feed's own address. They led to pages that do not exist, or that no pattern matches.

**Cause.** The attribute was not read.

**Fix.** It is heeded on the feed, an entry and its link. A list whose bases come to over 16 MiB, or that has one of over 2 kB, is cut.

**Tests.** A row of `TestParse`, in `internal/web/index`.

**Cost.** None.

**What the fix caused,** as an independent tester found. Each new base went through the whole of the old one, and only the result was counted, so a feed under 1 MB held a parse worker for 84 s. Now the old base is counted too, and a base or a link that is too long is not resolved (`TestLongNamesAndAddressesAreNotReadAgainAndAgain`).

# APP13: a stranger pushed your claims out of the desk's queue

**Found by** a tester of the clients.

**How it showed.** Eight claims on a policy that named the reader as an appellant filled the table.

**Cause.** Each queue mixed your own claims with those on any policy that names you.

**Fix.** Each queue has your own first. The rest follow under their payers, who share eight more rows in turn.

That left a bound: the rest were picked from the newest 300, so a flood still hid another payer's, as did 300 of your own. To read further only moves the bound.
Lists now take `except_owners` and `except_app`. The desk leaves out your own, and after each 300 reads on without the payers that it has met, until it has a payer for each row.

**Tests.** `aStrangerFillsNoQueue` and `TestOnePayersFloodHidesNoOthersClaim`, in a browser. The second had made up its flood in the page, and now files real claims.

**Cost.** Each queue makes two requests, and one more for each payer that floods it. Its count then ends in a plus. As in any of the desk's lists, one search passes over at most 100,000 claims on disk, and "See all" goes further.

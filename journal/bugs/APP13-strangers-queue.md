# APP13: a stranger pushed your claims out of the desk's queue

**Found by** a tester of the clients.

**How it showed.** Eight claims on a policy that named the reader as an appellant filled the table.

**Cause.** Each queue mixed your own claims with those on any policy that names you.

**Fix.** Each queue has your own first. The rest follow under their payers, who share eight more rows in turn.

**Tests.** `aStrangerFillsNoQueue`, in a browser.

**Cost.** Each queue makes two requests.

**Still open.** The rest are picked from the newest 300, so a flood can still hide one payer's among them. The count then ends in a plus. `TestOnePayersFloodHidesNoOthersClaim` shows it. No cure was tried: to read further only moves the bound, so the API would have to list the payers that name you.

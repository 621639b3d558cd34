# APP7: the desk missed a closing window

**Found by** a tester of the clients.

**How it showed.** After the claimant's appeal, a claim was missing from the payer's queue in the payer's last day.

**Cause.** `appealable_before` goes by the later of the two windows.

**Fix.** The desk asks by `window_ends_before`, which goes by either, and keeps those of the reader's side. Programs rely on the older filter, so it stays.

**Beside it,** a span of dates ran an hour too long if its last day had no midnight, as in Santiago.

**Tests.** `aWindowThatClosesFirstIsQueued` and `aDayWithNoMidnightEndsOnTime`, in a browser.

**Cost.** One more filter in the API.

# Y10: an amendment from now on started months later

**Found by** an independent review of payments, waiting and restarts.

**How it showed.** A policy was made to start on day 90, cancelled, and renewed from now. An amendment with no date then started on day 90.

**Cause.** An amendment waits for the cover to begin, and took that to be the start of the first version, which had been cancelled.

**Fix.** The cover begins with the first version that was not replaced before its time. A policy's `cover.from` in the API shows the same moment.

**Tests.** `TestAnAmendmentFromNowOnStartsLater`, and `TestLedgerModel`.

**Cost.** None.

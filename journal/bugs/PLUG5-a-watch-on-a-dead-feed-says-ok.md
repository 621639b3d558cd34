# PLUG5: a watch whose only feed is gone says that it is ok

**This bug is open.** A tester of the clients and connectors found it, on real validators.

**How it shows.** An earthquake feed's address was retired. Its watch stayed `ok`, and was not among those listed as failing.

**Cause.** A missing page counts as silence, which is an answer, and any answer clears a watch's trouble.

**Fix.** None has been tried. One would be to tell the books which data sources a check has read, which the kernel knows already.

**Test.** `TestAWatchWhoseFeedIsGoneIsFailing`, in `internal/hall`, is expected to fail.

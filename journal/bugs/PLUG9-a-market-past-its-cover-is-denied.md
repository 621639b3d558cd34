# PLUG9: a market whose cover has ended gives `denied` for a Yes

**This bug is open.** A tester of the clients and connectors found it, on real validators.

**How it shows.** A market for June had cover for June, and every paper reported its event on the 12th. Asked after the close, it ended `denied` with `outside_cover`.

**Cause.** The template has a `period` but no `incident`, so its cover goes by the time of asking. Nothing compares the end of cover with the period or the deadline.

**Fix.** None has been tried. One would be to refuse a cover that ends before the deadline, or judge such a market by its period.

**Test.** `TestAMarketPastItsCoverIsNotDeniedOnYes`, in `internal/hall`, is expected to fail.

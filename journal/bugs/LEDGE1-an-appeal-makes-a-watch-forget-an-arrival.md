# LEDGE1: a claimant's appeal makes a watch forget an arrival, and pay at the deadline

**Open. Found by** a tester of fixes.

**It takes** plain use. A claimant can do it on purpose.

**Steps.** A watched policy pays if a ship has not arrived by a deadline. The watch finds the arrival. The claimant claims, is denied, and appeals. Either the row has rolled off, which gives `sources_conflict`, or only its berth has been corrected. The row is gone by the next check.

**Expected.** nothing is paid. No source ever denied the arrival.

**Got.** the watch has 1,000 paid in both cases, while its own finding says `arrived: true`.

**Cause.** `Books.Overturned` in `internal/accounts/watch_reports.go` marks the report as refuted whenever the new answer is not alike. That includes an inconclusive answer, and one that still contradicts silence.

**A cure that has not been tried.** If the new answer contradicts silence, keep it as the report. Refute only on an answer that agrees with silence, or on a row or article that was revised or withdrawn. Never refute on `sources_conflict`. Some markets must then be closed by hand.

**Runs.** 2 of 2. The control, with no appeal, passes. So does b06ceb11.

**Test.** `scripts/check-bugs LEDGE1` is expected to show it.

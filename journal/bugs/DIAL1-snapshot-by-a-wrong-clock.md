# DIAL1: a snapshot under a clock that was ahead dropped events and votes in silence

**Fixed. Found by** a tester of the operator's tools.

**How it showed.** A wiped validator took its snapshot with a clock 31 days ahead. With the clock right again it served 5 of 10 events, with no `missed_after`, and 410 for records two minutes old.

**Cause.** Records expire by the log's date, but a snapshot chose by the node's clock which to ask for, which to mark as lacking, and which marks to forget.

**Fix.** The clock only says what to ask for at first. Every height that comes without its records or notices is marked. A mark is forgotten by the date of the newest sealed
height in the store, and mending fetches the rest. Mending waits until the snapshot is whole, since the store shows an old date until then.

**Test.** `TestAClockThatIsAheadCostsNoRecords` in `internal/node/snapshot`.

**Cost.** One more key is written and deleted for each old height of a snapshot. That was not measured.

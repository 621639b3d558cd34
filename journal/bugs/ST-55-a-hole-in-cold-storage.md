# ST-55: votes that grew old while a node was away never reached its cold storage

**Found by** an independent tester of the operator's tools, on real nodes.

**How it showed.** A node with `keep_records` of 20 s and a cold directory lost its disk, and was restored 45 s later. Seven of 14 records then got 410 there, though its peers had all.

**Cause.** A snapshot asked for vote records only as far back as `keep_records`, whatever `cold_records` was.

**Fix.** With cold storage it asks for all since the last record that is there, or for all that its peers have if it finds none within 10 s. Those that it must do without are
asked for again until they are 30 days old, or `keep_records` if that is longer. That never runs beside a move to cold storage, which could drop a record that it had not copied.

**Test.** `TestColdStorageHasNoHoleAfterALostDisk`.

**Cost.** The records pass through `data/` before they are moved. With an empty cold directory that is all that the peers keep, so the disk needs room for as much.
While a cold disk hangs, missing records and events are not asked for again.

**Left.** Only the end of cold storage is looked at, so a file that is lost from its middle is not fetched again.

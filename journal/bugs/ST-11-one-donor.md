# ST-11: a recovery from one disk never ended if that disk kept votes for less time

**Found by** an independent review of storage.

**How it showed.** The others refused the only donor's snapshot for ever, since it lacked vote records, and the log stayed halted.

**Cause.** An asker did without records only once more donors lacked them than can be liars. Donors that had no snapshot at all just hung up, and did not count.

**Fix.** Such a donor says so, and counts as lacking them. It counts only once the refused donor's turn has come round again, so that every other has been asked meanwhile.
Otherwise the liars and one wiped validator could have cost an asker records that others have.

**Tests.** `TestOneDiskIsEnoughWhateverItsKeepRecords` and `TestExpiredRecordsAreGivenUpIfNoOtherDonorHasASnapshot`.

**Cost.** A snapshot's heading has a new field.

This rule let one liar cost a lagging node its records, and has been narrowed: see [ST-21](ST-21-false-alarm-loses-votes.md).
It was narrowed again for [ST-29](ST-29-liar-excused-beside-a-slow-donor.md).

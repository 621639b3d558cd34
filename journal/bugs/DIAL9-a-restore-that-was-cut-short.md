# DIAL9: a restore that was cut short left data and no keys, and the next one refused

**Found by** a tester of the operator's tools, by reading.

**Cause.** The data went into place before the keys, and any data barred a restore. The mark of the format even went ahead of the databases, by the order of their names.

**Fix.** The marks come last, so no node starts on half of a restore. Data with no mark is no bar if it is, byte for byte, the backup's. Nothing is deleted or replaced.

**Tests.** `TestARestoreThatWasCutShortIsFinishedByTheNext` and `TestARestoreFinishesNoOtherData`.

A run that is killed between the two marks has restored everything. The next says that the data is not empty, and the node starts, and writes the spare mark.

**Cost.** The second run unpacks the backup beside what the first has left, so it needs room for both.

**What was rejected.** A note that lets the next run delete the data. An operator may have put newer data there since.

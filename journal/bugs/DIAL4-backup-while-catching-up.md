# DIAL4: the backup of a node that was catching up replaced a good one

**Fixed. Found by** a tester of the operator's tools.

**How it showed.** A validator had lost its data, and was getting the log again from block 1. Its daily backup said "Saved", and replaced one of block 513 with one of block 8.

**Cause.** The backup checked that the data was whole, and not that it was current. Only data that had been set aside as damaged counted as being rebuilt.

**Fix.** A backup fails if the log ends below what the mark shows the validator to have had. A mark may be lost, or as old as the data. So no file is replaced by a
stopped node whose mark is lost or outdated, nor by a running node that neither votes nor has caught up. Those can still be saved under a new name, as a halted network needs.

**Test.** `TestABackupOfANodeThatIsBehindLeavesTheEarlierOne` in `internal/node`.

**Cost.** A scheduled backup fails while a node that was restarted waits for a halted log.

**An old image of the whole disk** has a mark that agrees with its data, and its backup still replaced a later one. So each backup now says at which block it ends, and after which recovery, in a comment of its tar headers,
and a node that is stopped or halted replaces none that ends later. If the earlier file cannot be read, as under another passphrase, the mark's witness must show that the disk is current. The same test holds this.
To ask for the witness alone would have refused every backup after a reboot.

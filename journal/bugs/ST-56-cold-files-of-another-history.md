# ST-56: cold files of a history that was given up hid or lost records at the same heights

**Found by** an independent tester of the operator's tools, as a lead. A test proved it.

**How it showed.** A recovery uses heights again. The first file with any record at a result's place was taken, so the result's own, in another file, got 410. A file that
spanned the same heights as an older one replaced it.

**Cause.** A height and a leaf were taken to name one record, and two heights one file.

**Fix.** Every file for that height is tried until one has the record that was sealed. A file's name ends with a digest of its records. Names without one are still read.

**Test.** `TestColdFilesOfAHistoryThatWasGivenUpHideNoOthers`.

**Cost.** None that was measured.

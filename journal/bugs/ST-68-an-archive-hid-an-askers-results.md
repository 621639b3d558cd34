# ST-68: an archive hid results from the application that had asked

**Fixed.** **Found by** an independent review of the archive, before any release had one.

**How it showed.** A node ran for longer than `keep_records`, and was then given an archive. Once it had dropped that history, an application's events left out results that it had asked for on others' contracts, with no error.

**Cause.** The cursor took any key on the disk to come after all of the archive's keys in its list. But a notice leaves a key in its applications' lists, which outlasts it. No pack has that key, so it stayed on the disk, and a step from there passed over the archive.

**Fix.** Such a key is past the archive only if no pack reaches as far (`store/cursor.go`). Recent history is still read without the archive.

**Test.** `TestHistoryWhoseNoticesHadExpiredIsReadAsBefore`, in `internal/store`, fails without the fix.

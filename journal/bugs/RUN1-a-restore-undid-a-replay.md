# RUN1: a restore undid a webhook's confirmed replay, or its remaking

**Found by** a tester who checked a record of clients' requests.

**Cause.** The log had a hook's settings, and not where it started. So an old file's cursor passed for the present one, and ten results never came.

**Fix.** The log's note has each hook's last start. A node whose file has an earlier one moves the cursor there. A replay is made in the same way.

**Test.** `TestAnOldFileUndoesNoNewStart`.

**Cost.** Some bytes in each note.

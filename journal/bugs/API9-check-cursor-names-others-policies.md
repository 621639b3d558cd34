# API9: a check's cursor named other applications' policies

A tester of the API found it, and listed 20 private ids.

**Cause.** `DryRun.Plan` saw that the page was full before it saw whose the next policy was.

**Fix.** It stops only at a policy that the filter may pick. The other lists' cursors were read, and name only the reader's own rows.

**Test.** `TestACheckOfAChangeNamesNoPolicyOfAnothers`.

**Cost, and what was tried.** A full page walks on to the owner's next policy, as the next page would have.

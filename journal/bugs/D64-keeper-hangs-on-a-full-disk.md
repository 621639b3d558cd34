# D64: a keeper whose disk was full hung, where it should stop

**Found by** an independent tester of the operator's tools.

**How it showed.** A node that had kept one statement since its start met a full disk. It closed its API, logged nothing, and used a core until room was made, in 2 runs of 2. No data was lost.

**Cause.** The safe waited for its index to be flushed before it closed, and Pebble tries a failed flush again for ever. A writer that had filled the index's memory would have waited likewise, and held the safe open.

**Fix.** The safe stops waiting once the index has failed to write, and writers never wait for a flush. The index catches up from the file at the next start, as after a crash.

**Test.** `TestASafeClosesThoughItsIndexCannotBeWritten`.

**Cost.** While the index cannot be written and the file can, the index grows in memory, by about 200 bytes a text.

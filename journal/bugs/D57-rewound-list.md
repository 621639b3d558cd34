# D57: a liar's cursor had an SDK list a result twice

**Found by** someone whom the record does not name.

**How it showed.** A node that was asked first for a page gave a cursor from earlier in the list. Honest nodes then served the same questions again, and all three SDKs yielded them. Whoever added up a list counted them twice.

**Cause.** A cursor is one node's word, and the SDKs did not remember what they had yielded.

**Fix.** Each list drops what it has had before, by its id or name. A question may still come once open and again ended, as the guide says.

**Tests.** The cases "rewinds" and "repeats" of `TestALiarWhoIsAskedFirstChoosesWhatAListLeavesOut`, of which the first had pinned the repeat, and "a cursor that rewinds a list repeats nothing", with its twin in Python.

**Cost.** An SDK keeps the id of each item until the list ends.

**Left.** Totals are one node's word, with or without a cursor, and a liar can still [leave questions out](D54-last-liar-chooses-a-list.md) of a list. Only the stream is proved.

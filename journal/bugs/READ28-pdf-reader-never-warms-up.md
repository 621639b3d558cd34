# READ28: on a busy machine, no PDF was ever read

**Found by** a tester of reading, who gave the program a tenth of a core and an empty cache. Every try ended after 30 s. A test of PDFs had failed in the same way on a new, busy machine.

**Cause.** The child compiled PDFium within the file's own deadline, and was killed before it could save that work.

**Fix.** A child now starts PDFium first, says so, and only then gets a file and its 30 s (`pdf/process.go`). If a read stops waiting, the child goes on, and serves the next. A validator reports such a wait as a want of workers, and not as the page's fault. None of this needs a cache folder.

A damaged cache also failed every PDF for good. A child now does without a cache that gives any error.

**Tests.** `TestAReadThatGivesUpDoesNotStopTheCompiler` and `TestADamagedCacheIsDoneWithout` both failed without the fix. `TestPreparingAWorkerTakesNoneOfAPagesTime` has the validator's side.

**Cost.** A child that nobody comes back for stays, idle, until the next PDF or the end of its parent. With no usable cache each PDF compiles anew, and a damaged one is not repaired.

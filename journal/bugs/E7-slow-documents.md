# E7: two documents stopped every selector on a validator

**Found by** an independent review of evidence.

**How it showed.** A CSV header of 7 MB, 199,000 XML comments in a row, or a name of 3 MB each kept a worker for minutes. With two, one application had the whole slow lane.

**Cause.** That work was charged no steps, and an application could hold every worker of a lane.

**Fix.** Names are at most 256 bytes, and at most 500 texts and comments may come in a row. No application may have the last worker of a lane. The slow lane has three workers for two, so that one site still cannot hold up its own application's other sites.

**Tests.** `TestTwoDocumentsStopEverySelector`.

**Cost, and what is left.** The third worker may take about 100 MB more. One application has three quick workers where it had four. Selectors still run in the validator's process, and cannot be killed, so other work that no step is charged for would hold a worker too. It would now take two applications to hold them all.

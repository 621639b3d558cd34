# LEFT1: a claim is paid over a retraction that only a question for the latest had read

**Open. Found by** a review of what earlier fixes had left.

**How it shows.** Sites report a closure, and then that the port had stayed open. A question that names no day reads that. The retractions go behind a paywall, and state no change. A claim on the closure's own day is paid 1,000.

**Cause.** Since [REDO1](REDO1-an-all-clear-voids-a-closure.md), such a denial binds that claim only if its page states a change. A policy keeps nothing of an article's text, so it cannot see that this one has changed.

**What was tried.** To bind every such claim voided true ones, which was REDO1. To keep a digest of each article's own text has not been tried.

**Test.** `TestARetractionThatWasReadForTheLatestBindsOnceItIsHushed` is expected to fail.

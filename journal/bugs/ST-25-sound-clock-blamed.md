# ST-25: a sound node was told to check its clock

**Found by** someone whom the record does not name.

**How it showed.** Just after a plain restart, a node logged that the others had taken a block whose time it refused.

**Cause.** One refusal was enough. But the first proposal that a node judges after a restart or a pause may be stale.

**Fix.** It warns once three blocks in a row have been decided against its refusal.

**Test.** `TestOneStaleProposalBlamesNoClock`, in `internal/order`. It gives the refusals by hand, and stages no restart.

**Cost.** The warning comes two blocks later.

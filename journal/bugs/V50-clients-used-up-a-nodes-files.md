# V50: clients used up a node's files, and it stopped

**Found by** a run of 400 real validators under overload.

**How it showed.** A validator on a stalled machine accepted connections until it had its limit of 20,000 files. Its store then could not open a segment to read it, and the node stopped.

**Cause.** The API took 16,384 connections whatever the process's limit, and so did the metrics and the profiler. The store took any refusal by the system for a failed disk.

**Fix.**

- Clients get what is left of the limit after 8,192 files, or a quarter of it if that is more. The metrics and the profiler get 64 connections each.
- Requests in progress can hold three quarters of the connections. An idle connection makes way for a newcomer, so `/healthz` is answered on a full node.
- A client's read that cannot open a segment gets 503. Everything else in the store waits for a file, with a warning.

The node's own reads cannot simply return that error. Some drop their errors and ask afterwards whether the store has failed, so a statement could have been sealed with a wrong `previous`.

**Tests.** `TestClientsCannotUseUpANodesFiles`, in `e2e`, opens 2,048 connections to a real node that may have 1,024 files, under load. Before the fix it ran out of files at the 970th.
See also `TestIdleConnectionsShutNobodyOut` and `TestALackOfFilesCostsAClientsReadAndNotTheStore`.

**What remains.** The log still stops a node that cannot open one of its files, as can happen if the limit is too low for the node's own work.

# PLUG4: a pause gave an acknowledged sweep a later date

**Found** by a tester of the clients and connectors, on four real validators.

**How it showed.** A sweep of 8,000 policies with no `incident` was acknowledged four seconds before their cover ended. Two validators were then paused for six seconds. 7,000 claims ended `denied`, with `outside_cover`.

**Cause.** Each claim was dated by the block that opened it. A watch's claims had the same fault, which could also move them to another `today`.

**Fix.** A sweep stores when it was taken, and a finding when its check began. Their claims have that date. See [dates in watches and sweeps](../dates-in-watches.md).

**Cost.** One number in each sweep, finding and member. A claim's `asked_at` can now be earlier than the block that opened it, so `verify` holds a first hearing to that block's height and clock, and no longer to its date.

**Tests.** `TestASweepKeepsItsDateThroughAPause` and `TestAWatchsClaimKeepsTheDateOfItsCheck`, in `internal/hall`.

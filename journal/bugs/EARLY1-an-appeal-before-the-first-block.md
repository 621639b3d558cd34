# EARLY1: an appeal that came before the first block made a restarted node panic

**Found by** the outside check, as `O1` on seed 76009, under the plan `stop`. A node was stopped with SIGTERM and started again. It caught up, and 1.5 s later ended with `assignment to entry in nil map`. That was one exit in 18 turns of the plan. No result was affected.

**Cause.** A judge begins to read for an appeal as soon as peers pass that appeal on, before the log calls its hearing. The judge keeps its fetches in a map, which it made only when it was given its first block's duties.
A node that has just caught up can hear of an appeal before that block.

**Fix.** The judge makes the map when it is created. A page that it fetches so early is older than any call, so the real seat fetches it again.

**Test.** `TestASeatCanBeForeseenBeforeTheFirstBlock`, in `internal/judge`. It panicked in the same way without the fix. The other tests missed this because their stage always gives a block first.

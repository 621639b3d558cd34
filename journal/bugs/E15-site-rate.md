# E15: one application took all of a site's rate

**How it showed.** Beside 200 questions of a stranger's, on the same sites, a hearing that took 65 ms got no vote.

**Cause.** A site's two requests a second went to whoever came first.

**Fix.** Requests queue for a site's rate by application, with `turns.Queue`.

**Tests.** `TestOneApplicationTakesASitesWholeRate`.

**Cost, and what is left.** A request that will find no turn now waits for half of its time limit before it says so.

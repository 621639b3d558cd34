# E15: one application took all of a site's rate

**Found by** an independent review of evidence.

**How it showed.** Beside 200 questions of a stranger's, on the same sites, a hearing that took 65 ms got no vote.

**Cause.** A site's two requests a second went to whoever came first.

**Fix.** Applications take turns at a site's rate ([V19](V19-three-applications-kept-a-site.md)).

**Tests.** `TestOneApplicationTakesASitesWholeRate`.

**Cost, and what is left.** A request that will find no turn now waits for 2.5 s before it says so.

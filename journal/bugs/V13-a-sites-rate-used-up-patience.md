# V13: claims that waited for a site's rate were given up, and a link could be passed over for it

**Found by** an attack on the fix of [V8](V8-one-page-fetched-for-each-hearing.md).

**How it showed.** Four validators as `tallyhall init` makes them were asked 240 clear claims at once, each on its own pages of the same two sites, with a patience of 20 s and no fault.
All were acknowledged, and 172 ended undetermined as "too slow", though no site had been asked for most of them. With the default patience that would take some 7,000 pages of one site.

In a judge's story, an appeal whose links were due was heard without one that had only found no turn. That link had the correction.

**Cause.** The judge could not tell its operator's rate from a site that asks for time. So the wait was a fault, where one for the models is a queue ([V1](V1-no-door.md)).

**Fix.** A page says when it only found no turn. A validator whose seats wait so reports a backlog of 2 ms (`record.InLine`), which steering takes for a queue, and which is too short to slow or refuse anyone else.
No appeal does without such a link. A site that itself asks for a moment, again and again, now counts as unavailable after a minute, or its questions would not end while the validator had any queue.

**Tests.** `TestWaitingForASitesRateUsesUpNoPatience`, `TestAHeldApplicationTakesNoPlaceInALineFromAnother`, the last story of `judge/testdata/stories/links.txt`, and the last two of `trouble.txt`.
On real validators all 240 were then answered, in two minutes. So were 760, in six minutes, with one validator killed and restarted. Those runs depend on the machine's speed, so they are not among the tests.

**Cost, and what is left.** Such a burst is still taken whole and answered late, which is the open half of V1. While any site has a line, other hearings too use up no patience for as long as their seats are still trying.

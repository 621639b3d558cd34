# MEM3: a watch misses a loss that only an older edition's sources report

A developer followed a tester's lead. A watched policy moved to other sites after a closure had begun, and only the old sites then reported it. The watch claimed nothing. A claim by hand under the old edition was paid.

**Cause.** A policy had one schedule and one subject, and a move replaced those.

**Fix.** It has a schedule for each of its editions that can still pay. Each is a member of its own subject's watch, claims under its edition, and slows as if the cover had ended at the move. Settling pays an incident once, whichever claims it.

**Tests.** `TestAWatchFindsALossThatOnlyAnOlderEditionsSourcesReport`, `TestAWatchFollowsEachEditionThatCanStillPay` and `TestTheWatchOfAnOlderEditionSlows`.

**Rejected.** Asking the old edition once, at the move, would miss a report that comes later.

**Cost.** The old subject has about 60 more days' worth of checks, and a loss that both sets of sources report may have an idle claim.

**After an upgrade.** A policy that had moved under earlier rules got no such watch. It now does: `TestAnUpgradeWatchesTheEditionsFromBeforeIt`. Its checks may put an application over its room, until they slow.

**The limit.** Under `pays: once`, an award below the offer's is left to be claimed by hand, since it would use the offer up. In one world the offered sources never report, and the old sum is owed. In the other they report tomorrow, and the greater one is. Nothing tells those apart today: `TestAWatchLeavesOpenAnOfferThatWouldPayMoreForTheSameFinding`.

At first only the last eight editions were watched: see [LEFT9](LEFT9-nine-moves-end-an-old-watch.md).

# V3: a short outage on a busy network cost a claim its whole patience

**Found by** two independent reviews, one of overload and one of payments, waiting and restarts.

Also Y5. What an outage of 20 s had parked stayed parked until its patience ended, while thousands of later claims were paid. It then had 15 s, and could end undetermined.

**Causes.** The line was served only while the models had no queue, and new questions went past it. A quarantined contract's hearings were resumed and parked again every 5 s, and used up the pace.
All applications' retries shared that pace.

**Fix.** The lines of [V2](V2-one-line-for-all.md). A queue at the models slows the pace at which a line shortens, and never stops it. A contract in quarantine has a line of its own, which stands still until the release.

**Tests.** `TestAShortQueueAtTheModelsKeepsAQuestionParked`, `TestAQuarantineKeepsOtherQuestionsParked` and `TestOneApplicationsDeadSitesHoldUpAnothersQuestion`, in `internal/hall`, and `TestAShortOutageOnABusyNetworkCostsNoAnswer`, in `internal/lab/sim`.
In the story `quarantine.txt`, the pending question is now heard in the block of the release, and not 4.5 s later.

**Cost.** After an outage, an application's new questions wait behind its older ones.

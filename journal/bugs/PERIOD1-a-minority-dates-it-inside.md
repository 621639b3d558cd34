# PERIOD1: a minority of the sites close a market on Yes, by dating its event just inside the period

**Found by** the author of [a question's period](../a-question-about-a-period.md), and reproduced by a second reader.

**How it shows.** A market on a launch in June names five sites, with a quorum of two. Two sites say 23:40 on 30 June, and three say 00:40 on 1 July. The market closes on Yes.

**Cause.** `evidence.Within` looks at one site at a time. A site that has only a report from outside the period is taken to tell of another launch, so it is silent, and the two are all who speak.

**It is open, and no limit.** The two times are within the field's tolerance, and every seat reads both. One site that gave both would leave the market open.

**What would mend it.** A report from outside the period should count against another site's report from inside it, if their times are within the tolerance. So one site's voice would depend on the others', which the judge does not allow for.
It would not do to let every report near an edge speak. A launch just before the opening would then close the market on No while it is still open.

**Test.** `TestAMinorityThatDatesALaunchInsideItsPeriodClosesNoMarket` is expected to fail.

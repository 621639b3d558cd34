# PERIOD1: a minority of the sites close a market on Yes, by dating its event just inside the period

**Found by** the author of [a question's period](../a-question-about-a-period.md), and reproduced by a second reader.

**How it shows.** A market on a launch in June names five sites, with a quorum of two. Two sites say 23:40 on 30 June, and three say 00:40 on 1 July. The market closed on Yes.

**Cause.** `evidence.Within` looks at one site at a time. A site that has only a report from outside the period was taken to tell of another launch, so it was silent, and the two were all who spoke.

**Fix.** A silent site's voice keeps what it dated outside the period. Once the sites have been heard, `task.dissent` in the judge makes that site unclear if its time is within the tolerance of another site's report from inside.
An unclear site counts against a majority and vouches for nothing, so it can close the market on neither side. Votes and rulings keep their form.
[JUDGING](../../docs/JUDGING.md) gives the three cases in which the site stays silent.

**Other options,** which were reasoned and not run.

- Let every report near an edge speak. A launch just before the opening would then close the market on No while it is still open.
- Keep such reports in the vote, and let the ruling drop them. The ruling, the outlook and the count would then all have to know the period.
- Let the sites disagree even with a lone report from inside. One site could then stop a deadline's No for good. A seat also skips the last site once no quorum is possible, so seats would differ by the order in which they read.

**Cost.** A market whose sites are split in this way stays open until they correct themselves. Each site has one report, its latest from inside the period. So an earlier launch in June does not settle it, if only the sites in the dispute tell of that one.

**Tests.** `TestAMinorityThatDatesALaunchInsideItsPeriodClosesNoMarket` has 19 ways in which five sites may be split. `TestSitesThatDateALaunchOnBothSidesOfAnEdgeDisagree` has appeals at both edges.

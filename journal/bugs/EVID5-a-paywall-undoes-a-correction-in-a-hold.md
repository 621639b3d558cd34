# EVID5: a hold paid over retractions that every seat had read, once those went behind a paywall

**Found by** a tester of evidence.

**How it showed.** Some of an appeal's links stayed down, and every seat of a try read retractions at the others. Those then answered 200 with a teaser, the old reports stayed, and the claim was paid. With 404 it was undetermined.

**Cause.** [HOLD2](HOLD2-a-hold-forgot-a-correction-that-went.md)'s rule asks only that each site still speaks, and it did, with the report that it had retracted.

**Fix.** Once a count in a hold has told against the standing award, each later try's seats are given the articles that have spoken. One that now says nothing makes its site unheard, if the site has a report that is no later.
That also covers a correction that the kept count had read, one that was made in place, and one that half of the seats had read. In that last case the claim was also paid if the reports had expired too. So silence no longer upholds the old answer after a count that left none.

**Test.** `TestACorrectionThatGoesBehindAPaywallInAHoldBringsNoReportBack`.

**Rejected.** To ask of a try that it hears every earlier article would refuse a later correction, which supersedes them. To recall the policy's memory afresh for each try would void a true claim whose newer reports expire, and would miss a correction in place.

**Cost.** Such a claim ends undetermined, as it does after a 404, and not with the corrected award.

**The limit.** In one world the correction is behind a paywall, and its award is owed. In the other the site has withdrawn it, and the first report stands. The pages are the same in both.

# M23: a watch missed a deadline's award, or claimed one against its own finding

**Found by** someone whom the record does not name.

**How it showed.** In three ways. A claim for a deadline's award missed, and was never opened again. A report that settled nothing ("shipped") vanished, and the deadline's award was never claimed.
And a watch that had found "yes" opened a claim after the reports had vanished, which closed a market on "no".

**Cause.** Since [M5](M5-both-sides-of-a-market.md), a watch that had any finding passed over silence altogether. So silence could not bear a finding out, and the watch did not know what its claims would find.

**Fix.** A watch keeps its finding, and also notes when a sure count has found only silence past the deadline. While that is so, it claims the deadline's answer, and only where the finding
is the same or is too early for the policy. Where a report had settled the matter otherwise, the deadline's award is not owed, and the watch leaves it.

**Tests.** `TestAWatchNeverClaimsADeadlinesAwardAgain`, `TestAWatchClaimsADeadlinesAwardUnlessAReportHadSettledIt` and `TestAWatchClosesAMarketAgainstItsOwnFinding`.

**Cost.** A sure check and a pass over the policies, whenever the pages fall silent past a deadline or speak again. A watch's row has a new field.

**Left.** A claim has its own hearing, so it still gets the deadline's answer if the reports vanish between the last check and that hearing.

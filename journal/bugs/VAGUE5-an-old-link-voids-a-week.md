# VAGUE5: a link from last year voids a claim that is dated by its week

Found by a tester of vague reports. The payer linked articles from 400 days before, which said that the port had stayed open, or told of an undated short closure. It won its appeal.
A market's loser did the same with a vague report of a later launch, once the first articles had expired.

**Cause.** A vague report superseded no page at all. And a report that straddled a period's edge was not compared with the answer under appeal.

**Fix.** A vague report supersedes the pages that were last changed before its event can have begun. A straddling report that is dated apart from the answer under appeal is of another occurrence.

**Tests.** `TestALinkFromLastYearVoidsNoPaymentByTheWeek`, `TestOnlyAPageFromBeforeAVagueEventIsPassedOver` and `TestAMarketGoesByItsPeriod`.

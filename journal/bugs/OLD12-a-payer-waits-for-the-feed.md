# OLD12: a payer voids a true earthquake by when it appeals

**Found by** a tester of the stated limits, and before that as [H50](H50-a-later-incident-overturns.md).

**How it showed.** A 7.1 was accepted. It rolled off its feed, and an aftershock stayed. The payer's appeal found a conflict, and a new claim found only the aftershock.

**Cause.** An appeal could not tell the aftershock from the report's own row, revised and redated. The first hearing had seen both at once, and nothing kept that.

**Fix.** If one row gives a report alone, a vote has short hashes of the later rows that are kept. The count believes them as it does articles, and climbs while one is in doubt.
In an appeal the feed is silent if no row is as old as the report, and each that it keeps was seen so or came clearly after the question. The oldest 15 have a hash each, and one more stands for all the rest.
That replaces the rule by which any aftershock was silence behind a later, stronger shock, which could pay a report that had been revised.

**Tests.** `TestRowsThatWereSeenBesideAReportDoNotCorrectIt`, `TestLiarsNeitherHideNorPlantARowBesideAReport` and `TestAnAftershockIsNoNewsToAWatch`. The second showed that a rehearsed count skipped the climb.

**Cost.** Such a vote is up to 97 bytes longer for each source, and its seat goes through the rows once more. Liars can make its count climb.

**Still open.** A row that nobody saw beside the report may be that report, revised, and `TestAnAppealDoesNotTakeAnAftershockForACorrection` holds it to a conflict. Where rows have no ids, the two feeds are the same.
But in the second case of the script in `promises/bugs` they have ids, which tell the two apart. Reading those has not been tried, and that case still loses its payout for good.
So it is for an aftershock that has been revised since. The sources also conflict once over 15 of the later rows have rolled off and some stay, which is a bound on a vote's size.

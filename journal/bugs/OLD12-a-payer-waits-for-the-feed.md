# OLD12: a payer voids a true earthquake by when it appeals

**Found by** a tester of the stated limits, and before that as [H50](H50-a-later-incident-overturns.md).

**How it showed.** A 7.1 was accepted. It rolled off its feed, and an aftershock stayed. The payer's appeal found a conflict, and a new claim found only the aftershock.

**Cause.** An appeal could not tell the aftershock from the report's own row, revised and redated. The first hearing had seen both at once, and nothing kept that.

**Fix.** If one row gives a report alone, a vote has short hashes of the later rows that are kept. The count believes them as it does articles, and climbs while one is in doubt.
In an appeal the feed is silent if no row is as old as the report, and each that it keeps was seen so or came clearly after the question. The [oldest](SEAT6-many-aftershocks-void-a-payout.md) have a hash each, and one more stands for all the rest.
That replaces the rule by which any aftershock was silence behind a later, stronger shock, which could pay a report that had been revised.

**Tests.** `TestRowsThatWereSeenBesideAReportDoNotCorrectIt`, `TestLiarsNeitherHideNorPlantARowBesideAReport` and `TestAnAftershockIsNoNewsToAWatch`. The second showed that a rehearsed count skipped the climb.

**Cost.** Such a vote is up to 289 bytes longer, and its seat goes through the rows once more. Liars can make its count climb.

## An aftershock that came after the count

That still voided the payout, though its id showed that it was another shock. Now a source's `ids` say where those lie, and a vote marks the report's own, up to seven.
A feed is silent if every row has an id, none has one of those, and all are clearly later than the report. A row that has one is the report's, however it is dated.
That also stops a wrong payment: a feed's oldest row was redated and deleted, or moved out of the area, and passed for having rolled off.

Only one page of each site gave marks, so a second feed of the same agency voided the payout too. Each now does.

**Tests.** `TestAnAppealKnowsARowByItsIDs` and `TestAReportMayRollOffTwoFeedsOfOneSite`.

**Rejected.** To take any member named `id` unasked would mend published templates. But many feeds number their bulletins, and a correction would then be paid over. One id is too few, since the USGS changes which comes first.

**Cost.** Six bytes of a vote for each id, and one more pass over the rows. Published templates gain nothing until their policies move.

**The limit.** In one world a 7.1 rolls off, and a 3.0 is listed an hour later. In the other the 7.1 is revised to that size and time. If rows have no ids, or the revised one keeps none of its own, both feeds have the same bytes at every moment.
With no ids that is a conflict, as `TestAnAppealDoesNotTakeAnAftershockForACorrection` holds. With ids the template's word that they last is believed.

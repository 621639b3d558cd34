# SEAT6: a payer voids a true earthquake once many aftershocks have rolled off, or one is revised

A tester of hearings found it behind the fix of [OLD12](OLD12-a-payer-waits-for-the-feed.md).

**How it showed.** A 7.1 is accepted beside 30 aftershocks, and rolls off its feed. If 16 of those have gone too, or one is revised from 3.0 to 3.1, an appeal finds a conflict, and nothing is paid.

**Cause.** A vote had marks for the oldest 15 rows, and one for all the rest. A mark is a hash of the row's whole answer.

**What failed.** Marking a row by its beginning alone pays a shock that was lowered and redated into an aftershock's place, as `TestRowsThatWereSeenBesideAReportDoNotCorrectIt` showed.

**Fix.** A template names its rows' `ids`, and a vote [marks the report's own](OLD12-a-payer-waits-for-the-feed.md#an-aftershock-that-came-after-the-count). Any number of other rows may then come, go or be revised.
For rows with no ids, the data sources share all 48 of a vote's marks, so a lone one marks the oldest 47.

**Tests.** `TestAnAppealKnowsARowByItsIDs` and `TestAftershocksThatRollOffVoidNothing`.

**Cost.** A vote on one such feed is up to 192 bytes longer. The bound on a vote's marks is the same.

## What is left, for rows with no ids

**A revised aftershock.** The feed had a 7.1 at noon and a 3.0 at one, and now has only a 3.1 at one. In one world the first rolled off and the second was revised.
In the other the second was dropped as a duplicate, and the first was corrected to 3.1 at one. The feeds are the same, and only the first world is owed anything.
The row "into an aftershock's place" of `TestRowsThatWereSeenBesideAReportDoNotCorrectIt` holds that to no payment.

**Over 47 rows gone, and others left,** is open, as [LEFT6](LEFT6-an-appeal-voids-a-row-that-rolled-off.md). This comes of the bound on a vote, and not of the feed. An appeal knows only what the votes kept. To tell whether the oldest row that is left was there before, or is the report revised, they must keep something of every row, and a feed may have 100,000.
A larger vote would move the bound, and none would remove it.

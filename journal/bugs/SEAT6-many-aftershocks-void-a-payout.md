# SEAT6: a payer voids a true earthquake once many aftershocks have rolled off, or one is revised

This is open. A tester of hearings found it behind the fix of [OLD12](OLD12-a-payer-waits-for-the-feed.md).

**How it shows.** A 7.1 is accepted beside 30 aftershocks, and rolls off its feed. If 16 of those have gone too, or one is revised from 3.0 to 3.1, an appeal finds a conflict, and nothing is paid.

**Cause.** A vote has marks for the oldest 15 rows, and one for all the rest. A mark is a hash of the row's whole answer.

**What failed.** Marking a row by its beginning alone pays a shock that was lowered and redated into an aftershock's place, as `TestRowsThatWereSeenBesideAReportDoNotCorrectIt` showed.

**Left to try.** Let a template name each row's id, and mark the report's own. That needs one mark however many aftershocks there are, and would mend the rest of OLD12.

**Test.** `TestAftershocksThatRollOffOrAreRevisedVoidNothing`, which is expected to fail.

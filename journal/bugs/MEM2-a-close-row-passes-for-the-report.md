# MEM2: a row just after a report was taken for it, once it had rolled off

A developer followed a tester's lead. A 7.1 was accepted, and its feed had another shock 30 s later. The payer appealed when the 7.1 had rolled off and the other had not.
If that was of another place, the sources conflicted. If it was an aftershock, it overturned the answer.

**Cause.** A row within the tolerance on the beginning may be the report's own, revised. The marks of [OLD12](OLD12-a-payer-waits-for-the-feed.md) covered only kept rows that were clearly later.

**Fix.** Such close rows are marked too, by all of their fields. An appeal leaves them out if each was seen beside the report, and all the other rows are clearly later.

**Test.** `TestARowJustAfterAReportIsNotTakenForItOnceItHasRolledOff`.

**Cost.** One more pass over the rows. Up to eight of a source's 16 marks go to close rows, and if there are more, none does.

**The limit.** A feed that drops the report and keeps an older row has the bytes of one that withdrew it, and is still unclear.

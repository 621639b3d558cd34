# DIAL2: a clock that had been ahead barred `recover`

**Fixed. Found by** a tester of the operator's tools.

**How it showed.** The validator with the one current disk had a clock a day ahead when the log halted. With the clock right, `recover` said in every new folder that it had "voted since the recovery was planned".

**Cause.** That check compared the last vote's date with the plan's. A vote for no block bears whatever the clock showed.

**Fix.** Any signature clears the note of a survey, so a mark that has one has not voted since, whatever the vote's date. Such a vote is dated too late for the recovery to void it.
The mark at first kept it, which halted the log: see [TIME2](TIME2-a-recovered-log-stays-halted.md).

**Considered.** Bounding the date of such a vote by the last block's would not mend marks that exist, and after a restart no clock tells how old that block is.

**The same mistake.** A node skipped its briefing on recoveries if its last vote was under a minute old, which a clock that was behind always showed. A vote over a minute ahead now calls for a briefing too.

**Tests.** `TestAClockThatWasAheadBarsNoRecovery` and `TestAClockThatIsBehindSkipsNoRecoverySync` in `internal/order`.

**Cost.** `upgrade` still refuses if the vote is a precommit of a block that it would give up, and names the clock.

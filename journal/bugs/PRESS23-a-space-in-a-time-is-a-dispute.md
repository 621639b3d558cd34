# PRESS23: a time with a stray space is never repaired, and is called a dispute

**Open. Found by** a tester of reading.

**It takes** plain use, with a model that blends the prompt's forms

**Steps.** The prompt shows `YYYY-MM-DDThh:mm+hh:mm` beside `YYYY-MM-DD +hh:mm`, and speaks of "the offset" after its weeks and months. The model writes `2026-06-08 06:00 +02:00`, or `week of 2026-06-08 +02:00`. It would mend either if asked.

**Expected.** 1000, at once or after one repair.

**Got.** No repair is asked for. Every page "withdraws or disputes the report", and the answer is `sources_conflict`. By `try`, 13 of 24 spellings of a time end so, and none of 18 spellings of a number.

**Cause.** `needsOnlyRespelling` in contract/read_unfit.go repairs only times such as 03/04/2027. `readFields` calls any other unread time a dispute.

**A cure that has not been tried.** Read these forms, and repair any text that names one moment or period. A repair cannot invent an hour, since `AsWritten` checks that.

**Runs.** 2 of 2, 1 on four validators. The control passed 2 of 2.

**Test.** `scripts/check-bugs PRESS23` is expected to show it.

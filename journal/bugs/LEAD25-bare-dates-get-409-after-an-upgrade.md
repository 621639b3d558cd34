# LEAD25: a command with a bare date could not be run again after an upgrade

**Found by** a tester who followed up leads. The repeat got 409, with advice that would have insured one risk twice.

**Cause.** 10c770f6 sent a bare date as its midnight in UTC, and later releases send the date, so the bodies differ.

**Fix.** Once the id or the key is known to be taken, the command sends the earlier form too. That can then only be a repeat. After any other conflict it could be taken with another meaning, so it is not sent.

**Test.** `TestACommandWithABareDateRepeatsThatOfAnEarlierRelease`.

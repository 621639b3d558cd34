# PRESS10: the model was told a wrong time of publication

A tester of the way from a page to a vote found it. 20:00 on 30 June in New York was given as 1 July, and a time with no offset was given one. The market closed on No.

**Cause.** The note was made from a bare instant, and any midnight in UTC had become a day.

**Fix.** The note is made from the stamp, which keeps the hour that was written.

**Test.** `TestTheModelIsToldAPagesTimesAsTheyWereWritten`.

**Cost, and what is left.** A stamp that is written as midnight in UTC is still given as that day.

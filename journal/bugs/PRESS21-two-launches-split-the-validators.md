# PRESS21: a market on something that happened twice ends undetermined, though all say Yes

**Open. Found by** a tester of reading.

**It takes** plain use

**Steps.** A June market. Each paper says that the rocket flew "on 20 June, its second flight after one on 5 June". The prompt says: "Of several occurrences, give one in that period." One family of models gives the 20th, and the other the 5th.

**Expected.** Yes.

**Got.** All four validators find Yes, with the same award. The question ends undetermined: "2 of the 4 who answered were of one mind". A new question meets the same pages and models.

**Cause.** `AskedPeriod.inPrompt` in contract/cover_occurrence.go leaves the choice open, but validators must agree on `when` within 24 hours. `weighing.near` excuses only sites from that. `who_won` has the same rule.

**A cure that has not been tried.** Let any two times inside the period agree, if the awards are equal. Asking for the earliest would help, but rests on the model.

**Runs.** 2 of 2, all on four validators. The control passed 2 of 2.

**Test.** `scripts/check-bugs PRESS21` is expected to show it.

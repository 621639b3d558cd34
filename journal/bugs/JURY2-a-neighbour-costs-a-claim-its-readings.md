# JURY2: a clear claim ends undetermined because another policy's claim leads its hearing

**Open. Found by** a tester of hearings.

**It takes** plain use. The second case takes one validator down.

**Steps.** Claims on `port_closure` policies with thresholds of 48 and 24 share a hearing.

1. 40 hours is corrected to 55. Two validators of four get the old copy for 8 s.
2. One validator is down. 47.5 hours becomes 48.5, and the beginning moves an hour, between two seats' reads and the third's.

**Expected.** each claim is paid, as it is alone.

**Got.** 1: The claims at 24 end undetermined in about 3 s, after two readings. Every seat found 5,000 owed. 2: Those at 48 get no second reading. They wait their whole patience, and end undetermined.

**Cause.** `Steering.advance` asks `readsAgain` only about `waiting[0]`. If that one deserves no reading, or is `Dating`, `EndHopeless` or `GiveUp` ends them all. `readsAgainInstead`, `startsOver`, `rest` and `dropsText` also go by the first. Unlike K55, nobody joined late, and no rounds ran out.

**A cure that has not been tried.** Decide for each question, as `decide` does for splits. Repeat for those that deserve it, and end only the rest. A few more hearings are repeated.

**Runs.** 3 of 3, in both cases. In the control all policies have one threshold, and every claim is paid.

**Test.** `scripts/check-bugs JURY2` is expected to show it.

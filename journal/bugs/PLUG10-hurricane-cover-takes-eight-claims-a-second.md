# PLUG10: `hurricane_cover` takes only eight claims a second

**Open. Found by** a tester of the clients and connectors.

**It takes** plain use

**Steps.** Make 400 policies of the shipped example, on an idle network. A storm of 13 fixes passes. Sweep them.

**Expected.** The claims open within a second or so.

**Got.** About 85 are open after 10 s, and the rate stays there. So the brief's story of 30,000 claims takes an hour, and not a minute. A watch and claims by hand use the same ration, by the code. Neither `lint` nor `publish` warns of it.

**Cause.** `divideWork` (`contract/work.go`) charges each question for 400 rulings, at the award's worst case. That is four tiers over 120 fixes, or about 90 ms by the rate that was seen. It is charged even among four validators who all give one short answer.

**A cure that has not been tried.** Charge when votes are counted, for the distinct answers that there are and their true length. A ration for long or divided votes exists already. At the least, scale the 400 by the number of validators, and have `lint` print the rate.

**Runs.** 2 of 2. The control, with `earthquake_cover`, opened all 400.

**Test.** `scripts/check-bugs PLUG10` is expected to show it.

# SCAN1: four abandoned requests for totals took a busy validator out for minutes

**How it showed.** A million questions were open. A client asked for `questions/totals` four times, and hung up on each after 2 s. The node fell 205 blocks behind, and gave another application 503 on 141 of 142 reads. The claims desk sends that request whenever it is opened.

**Cause.** A free turn was given even to a request whose client had gone, so the count ran on to its end. And it read the shelf under the hall's lock outside the rule that gives all scans a tenth of the hall's time. So did the lists of policies.

**Fix.** No turn is given to a request that has ended. Every piece of a long read is a scan, so it stops with its client, and clients that wait get a tenth of the hall's time between them.

**Options.** To check only for the client's leaving took three lines, but four patient clients would have done the same harm. To rest after every piece, as scans did, would have made each list of policies ten times slower on an idle node. So scans may use 100 ms of the hall before they must rest.

**What is left.** Totals over a million open questions are still counted one by one, and now take longer. Totals that are kept as questions end would mend that.

**Tests.** `TestNoReadOfManyQuestionsOutlivesItsClient` and `TestScansGetATenthOfTheHallsTime`.

# RUN3: some seconds of 404 at the end of an outage made a corrected payout final

**Found by** a tester who checked a record of clients' requests.

**Cause.** A page counted as gone if it was missing once the patience had passed. Time in which it was down counted as time missing.

**Fix.** A hearing keeps until when each site was down (`kernel/gone.go`), and each wait for a missing page runs from then. That covers an emptied feed and a deadline's answer too. The first try kept only sites that excuses named, and failed: with every site down, validators name none. To move `LinksDue` itself would have voided claims beside one dead site.

**Test.** `TestAFaultCostsTimeAndItsReasonIsTrue`.

**Cost.** Up to one more patience, after an outage.

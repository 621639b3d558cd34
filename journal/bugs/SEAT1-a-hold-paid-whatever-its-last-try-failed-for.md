# SEAT1: a hold ended in its kept count, whatever its last try had failed for

**Found by** a tester of hearings, also as SEAT2, SEAT3 and SEAT8.

**How it showed.** A payer's link was down, and came back with a correction. The claim was paid all the same if its readers differed on the figure, if the models or other sites were down, or if the claimant had added an invented link.

**Cause.** Only a try that the link itself divided could refute the kept count, and only by seats that lacked no link at all. Any other failure was taken to mean that the link was still down.

**Fix.** Any failed try refutes, if more seats than could be liars have read a link and give another award. The last try must show that there is nothing new to read, or the question ends with that try's true cause. Time for which a try is parked for the models is given back, up to the hold's own length.

**Tests.** `TestAKeptCountStandsOnlyIfItsLinkIsStillDown`, `TestATryThatLacksSomeModelsUsesUpNoHold`, and `TestAKeptCountFallsOnlyToReadersOrToALastingFault`, whose earlier form pinned the bug.

**Not taken.** To count every vote with another award would bring LIAR3 back. Something must show that a link has loaded.

**Cost.** With an invented link, an outage from a hold's end to a patience after it leaves a true claim undetermined.

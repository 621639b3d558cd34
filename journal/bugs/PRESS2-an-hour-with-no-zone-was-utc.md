# PRESS2: an hour with no zone was taken for UTC

A tester of the way from a page to a vote found it. "02:30 local time on 1 July" became 30 June in New York, and a June market paid.

**Cause.** The prompt tells a model to leave out an offset that it does not know, and the parser then supplied UTC.

**Fix.** `inEveryZone` gives a model's hour with no offset the 26 hours that it may mean.

**Test.** `TestAnHourWithNoOffsetMayBeInAnyZone`.

**Cost, and what is left.** Claims within a day of an edge lose their answer. Data sources still mean UTC, as their templates were written to. So does a field that cannot hold a range.

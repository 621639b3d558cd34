# MEM3: a watch misses a loss that only an older edition's sources report

A developer followed a tester's lead. A watched policy moved to other sites after a closure had begun, and only the old sites then reported it. The watch claimed nothing. A claim by hand under the old edition was paid.

**Cause.** A policy has one schedule and one subject, and a move replaces those.

**Still open.** No fix has been tried. Asking the old edition once, at the move, would miss a report that comes later. The policy must stay with its old subject too, for as long as a watch follows an ended cover, so it needs a schedule for each edition.
`TestAWatchFindsALossThatOnlyAnOlderEditionsSourcesReport` is expected to fail.

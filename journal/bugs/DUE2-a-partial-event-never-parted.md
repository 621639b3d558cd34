# DUE2: after one report by the day, a second loss's money counted against the first

Found by a tester of policies.

**How it showed.** A closure was reported by its day, and then dated apart from an earlier one. The earlier one reached a higher tier, and got `already_paid`. A still earlier part of it could be paid twice.

**Cause.** The fix of [SUM7](SUM7-a-lesser-loss-voided-a-greater.md) kept the whole day for good, and counted its money only against claims near that day.

**Fix.** A claim within the day takes its place, alone or as part of the neighbour, if its award accounts for all the money. Until then that money counts against every part of the neighbour, unless a loss that is surely apart has earned it.

**Test.** `TestALossThatMayBePartOfAnotherIsPaidOnceWhenMoreIsKnown`.

**Cost.** While the two may be one incident, a higher tier that adds nothing to their sum ends undetermined.

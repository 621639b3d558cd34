# LEAD7: a shock at longitude 181 is left out, and the claim is denied

A tester who followed others' leads found it. A shock of 7.4 at longitude 181 was left out.

**Cause.** The example had no bounds, and compared longitudes as they came.

**Fix.** It has bounds, and tries a longitude a full turn either way.

**Test.** `TestTheEarthquakeExampleTakesLongitudesPast180`.

**Cost, and what was tried.** Policies that exist need a move.

# PRESS13: one missing fix denied a hurricane's direct hit, and a distant fix with no wind voided one (PLUG8)

A tester of the way from a page to a vote found the first, and a tester of watches the second. Both were in the example `hurricane_cover`.

**Cause.** `track_wind` assumes no path across a gap of over six hours, and the example took that for a miss. It also put a fix with no wind into an answer that refuses one.

**Fix.** The example is silent while a segment is unknown and could reach a circle. No point of a segment is nearer the region's centre than half of its ends' distances less its length, and every circle lies 300 km inside the region. Fixes with no wind are left out of the track. The upgrade names copies of the old example.

**Test.** `TestTheHurricaneExampleDeniesNothingThatItCannotSee`.

**Cost, and what is left.** Such a gap holds up every policy in the region, even one whose hit is sure. All of them share one answer, and an answer from data cannot be a bound. Joining the fixes across any gap was ruled out, since it would pay on a path that nobody saw. Stored copies keep the fault until they are moved.

# M13: a recipe lost a millimetre, and an uncovered shock hid a covered one

**How it showed.** Under `drought_cover`, rain of exactly 250 mm in tenths was awarded 1,960 and not 2,000. Under `earthquake_cover`, no question could reach a covered shock
if a stronger one came later on the day that the cover ended.

**Cause.** The sum came to 250.0000000000003, and `int` drops a fraction. A claim could name only a day.

**Fix.** The recipe adds a thousandth first, and says why. A claim on the earthquake cover may give `from` and `before`.

**Tests.** `TestTheDroughtRecipeLosesAMillimetreToRounding` and `TestAnUncoveredShockHidesACoveredOne`. The second asserts that some question pays, and now also tries one with `before`.

**Still open.** A watch on that example sees only the feed's strongest shock, so a hidden one needs a claim by hand: `TestAWatchMissesAShockThatAnUncoveredOneHides`, which is expected to fail.
A check gives one answer for policies whose covers end at different times, so whichever shock the example picks is the wrong one for some. Picking the newest would let
any aftershock hide a main shock. A cure needs templates that can ask about a policy's own cover, and a check for each end of cover. That has not been built.

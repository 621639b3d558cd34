# M13: a recipe lost a millimetre, and an uncovered shock hid a covered one

**Found by** an independent review of contracts and money.

**How it showed.** Under `drought_cover`, rain of exactly 250 mm in tenths was awarded 1,960 and not 2,000. Under `earthquake_cover`, no question could reach a covered shock
if a stronger one came later on the day that the cover ended.

**Cause.** The sum came to 250.0000000000003, and `int` drops a fraction. A claim could name only a day.

**Fix.** The recipe adds a thousandth first, and says why. A claim on the earthquake cover may give `from` and `before`.

**Tests.** `TestTheDroughtRecipeLosesAMillimetreToRounding` and `TestAnUncoveredShockHidesACoveredOne`. The second asserts that some question pays, and now also tries one with `before`.

**Found later.** A watch on that example saw only the feed's strongest shock, so a hidden one needed a claim by hand. A check gives one answer for policies whose covers end at different times.

The template now names the two args under `incident`. If a finding would be worth more under another period of a policy's cover, within 30 days of it, the watch claims on that period alone.
The tests are `TestAWatchMissesAShockThatAnUncoveredOneHides` and `TestAWatchLooksBehindAStrongerShock`, which also has a stronger shock before the start, and one after an amendment.

An attack on that found [M30](M30-a-refused-claim-stalls-a-watch.md) and [M31](M31-looks-behind-that-miss.md).

**Cost.** Two new keys in a template. After a strong shock, a policy whose cover ended or began within 30 days of it gets claims that may find nothing. They are repeated as close calls are:
seven times in the first day if it is checked every minute, and ever more rarely after that.

**Left.** Within one period of cover, a weaker event is seen only once the stronger has left the feed. So is one in a period whose terms would pay no more for the stronger. A hidden shock that is reported late waits for the next of those claims.

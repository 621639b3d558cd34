# READ20: In data, K multiplies by 1,000, and ₹ passes for dollars

A tester of the reader found it. `280 K` was 280,000, and `₹500` was 500 dollars.

**Cause.** Data went through the forgiving reader of replies, which knew four signs.

**Fix.** Letters must name the unit, a multiplier in full, or a time. Every sign of money must be the unit's.

**Test.** `TestACellIsExactlyAsDeclared`.

**Cost, and what was tried.** `5k` in data is refused.

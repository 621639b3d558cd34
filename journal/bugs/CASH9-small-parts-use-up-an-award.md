# CASH9: an amendment and small aftershocks used up an earlier award unpaid

Found by a tester of payments.

**How it showed.** `pay` took 20,000 off an award. Three aftershocks each added 20,000 under new tiers and paid nothing. The main shock, worth 60,000, was then `already_paid`.

**Cause.** The same as [CASH6](CASH6-the-first-edition-fixes-the-share.md): what was owed was a sum over pieces.

**Fix.** The same.

**Test.** `TestSmallLaterPartsUseUpNoEarlierAward`, and the rules `amended` and `order` of `TestHindsightInCrowds`.

# G3: three alerts missed their event, and a panel showed the wrong thing

**Found by** an independent review of the commands and their guides.

**How it showed.** No alert fired for a double signature. `DataWasDamaged` missed a rebuild that fell between two scrapes. `ClaimsAreSlow` could not fire with an appeal window of two hours. The panel "Oldest open claim" read 0 while a claim was stuck.

**The cause.** No rule read the count of double signatures. The rebuild's gauge was 1 only while it lasted. The wait included the window, and its highest bucket was 74 minutes. The panel's query was of the models' queue.

**The fix.** `NewMisconduct` reads that count too. `tallyhall_damaged_at_seconds` stays set. `ClaimsAreSlow` reads `tallyhall_answer_seconds`, which ends at the first answer: with more buckets alone it would have fired for every claim, since they are coarse at two hours. The panel is named for what it shows.

**The test.** `TestDataWasDamagedMissesARebuild` and `TestClaimsAreSlowCannotFireWithAWindowOfTwoHours` on real validators, and `promtool test rules deploy/alerts_test.yaml`, which CI does not run. The review's test of the panel passes if there is no panel of that title, so `TestTheDashboardsOldestOpenClaimIsAlwaysNew` now checks instead that every panel of one number is named for its query.

**What it cost.** Claims that wait behind a dispute no longer fire `ClaimsAreSlow`. The dashboard's wait still shows them.

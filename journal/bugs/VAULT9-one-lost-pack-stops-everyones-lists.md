# VAULT9: one lost pack and a restart stop the lists and totals of applications that had nothing in it

**Open. Found by** a tester of backups and the archive.

**It takes** ordinary faults: a lost pack, or an archive that is away, and a restart

**Steps.** v0 loses a pack that has one claim of acme's. birch then makes its first claim, and v0 restarts. birch reads `/v1/questions` and `/v1/questions/totals`.

**Expected.** 200, as before the restart.

**Got.** 503 for both. birch's audit of a later period gets 503 too, even before the restart.

**Cause.** `sums.Open` keeps no open leaf, so each start reads up to 4,096 old results again. On a quiet network those are archived. `CatchUpSums` (store/sums.go) cannot pass one that is missing, so the index never takes another result. `walkUnindexed` (api/ended.go) then reads everyone's results, down to the lost pack. The audit fails because `firstEndedFrom` (api/lists.go) halves all of history, and so reads old packs for any period.

**A cure that has not been tried.** Save the open leaf before `Drop` lets its results go. Find a time by the packs' totals in the catalog. That costs one small write for each pack.

**Runs.** 3 of 3. With the pack in place, all three reads get 200.

**Test.** `scripts/check-bugs VAULT9` is expected to show it.

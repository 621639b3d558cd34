# DAILY8: `doctor` tells a removed validator to fetch its share again

**Open. Found by** a tester of daily work.

**It takes** plain use

**Steps.** swap `ada` for `eli`. Let ada's node stop with the code 6. Run `doctor` on its directory.

**Expected.** "destroy this directory and its backups", which `checkShare` has for this case.

**Got.** "it has no share of the seal's key in epoch 0 … fix: run tallyhall change join in the folder of each change that it missed". That is the opposite advice, about a share that the node has just destroyed on purpose. The node prints the same advice if it is started again, just before it stops.

**Cause.** `keepPost` in `internal/node/epochs.go` returns `ErrRemoved` before `SaveEpochs`. So `epochs.json` never has the epoch that removed it, and `checkShare` in `internal/node/doctor/share.go` takes the wrong branch.

**A cure that has not been tried.** save the epoch, or a mark of removal, before stopping.

**Runs.** 3 of 3. The control removes another validator, and passes.

**Test.** `scripts/check-bugs DAILY8` is expected to show it.

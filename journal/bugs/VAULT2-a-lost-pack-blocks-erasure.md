# VAULT2: once a claim's pack is lost, its statement can never be erased

**Open. Found by** a tester of backups and the archive.

**It takes** an ordinary fault: one lost pack. While the archive is only away, erasure is refused for that long.

**Steps.** Four validators share an archive. A claim with a statement is archived, and its pack is deleted. The nodes restart. The owner erases the statement, over HTTP and by the command.

**Expected.** The keepers overwrite the words.

**Got.** Every try gets 503, even with `?contract=`. The words stay in `data/statements/texts` on three disks.

**Cause.** `erase` (api/statements.go) calls `glance`, which reads the result only to learn its contract. The keepers have the same mistake: `Erased` and `fateOf` read the result, and are never sure if that fails. So by the code, a keeper whose own archive lacks the pack keeps the words even after another node has answered 202. `Filed` also stops the repair of such texts, and a leaver's `Bequeath`.

**A cure that has not been tried.** Use the request's `contract` when the result is elsewhere. The log checks the party anyway. Let a keeper overwrite a statement once the log has its erasure and the index of ids has its question.

**Runs.** 3 of 3. With the pack in place, the erasure gets 202 and the words go.

**Test.** `scripts/check-bugs VAULT2` is expected to show it.

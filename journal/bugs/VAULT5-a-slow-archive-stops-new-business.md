# VAULT5: with a slow archive, four reads of old claims stop new policies, lists and events for everyone

**Open. Found by** a tester of backups and the archive.

**It takes** an ordinary fault (a slow bucket), and plain reads

**Steps.** v0's bucket takes 1 s for each reply, so it never counts as down. Two insurers each list two policies with twelve archived claims, and hang up after 2 s. A third application then makes a policy, asks for `/v1/events/page?after=now`, and lists its open claims.

**Expected.** Those three need no archive, and succeed.

**Got.** All three get 503 after 8 s, "busy with other large requests". The abandoned lists run on, for 31 s in one trial. A stream begins with the same turn, so a payer cannot start to follow new results.

**Cause.** A page holds one of four `costly` turns (api/limits.go) through all its archive reads. `contentsOf` and `page` (store/archive/read.go) use `context.Background()`, so nothing ends a request whose client has gone. `silenceBackoff` helps only after one read takes 5 s. `/v1/history` takes the same turns and needs no credentials. Webhooks' two `feedTurns` have the same flaw.

**A cure that has not been tried.** Give archive reads turns of their own, pass the request's context down, and end a page by time. Old lists may get shorter pages.

**Runs.** 3 of 3. With a quick bucket all three succeed.

**Test.** `scripts/check-bugs VAULT5` is expected to show it.

# RAFT2: a rescue silently drops appeals on a sweep's or a watch's claims

**Open. Found by** a tester of fixes.

**It takes** plain use after the last checkpoint, then a divergence and `recover --diverged`

**How it shows.** Four validators of rules 5 are about to diverge, by JURY6. A sweep, a watch and a client each open a claim. Each is accepted, and its appeal gets 202. The rescue should list all three appeals. It lists only the client's. The other two are gone, and their awards of 1,000 stand again. The watch's claim gets 404, and another with a new id replaces it.

**Cause.** Claims that the network opens have no request on the log, so a retracing lacks them. `Replica.retrace` then deletes each unheard appeal whose question is not `IsOpen`, taking it for ended. A watch's key has the height in it, so its claim comes back under another id. By reading, the same holds for claims under an earlier edition.

**A cure that has not been tried.** Delete an entry only if its question has a result. Print the policy too, since the id may be gone. Reopen such claims from the stored notices, or list them and say so in recovery.md.

**Runs.** 2 of 2. In the control a client makes all three claims, and all three appeals are listed. It passed, in one run shared with RAFT1.

**Test.** `scripts/check-bugs RAFT2` is expected to show it.

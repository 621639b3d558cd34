# D75: a command with +TIME could not be run again

**Found by** an independent tester of the clients, on real nodes.

**How it showed.** `contract create --cover-until +365d`, `renew --until +730d --key K` and `cancel --from +365d --key K`, run again a second later, got 409 and were told to use a new key, though the first had been taken.

**Cause.** Each run made another moment of +TIME, and so another request. The advice after a doubt gave the key, and not the moment.

**Fix.** That advice now gives the moments too. And after a 409 the command reads the policy's history. If a revision of its kind lies as far ahead of its own making as the flags say, within 30 s, the write is sent again with that revision's moments.
Its name or key is taken, so that can change nothing, whatever a lying node shows. It gets a receipt only if it is the same request.

**Test.** `TestACommandWithATimeFromNowCanBeRunAgain`.

**Cost.** Two times from now that differ by under 30 s count as the same under one key. If the first run took longer to reach the log, or its clock was that far off, a second still gets 409. It is then told to read the history first.

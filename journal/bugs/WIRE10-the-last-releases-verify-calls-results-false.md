# WIRE10: the last release's `verify` calls true results false, and the changelog does not warn

**Open. Found by** a tester of the clients.

**It takes** plain use

**Steps.** On today's network, save a plain result with `curl`, as the old API guide says. Its policy has no currency or metadata. Run the `verify`, `explain` and `export` of fe2fbafc.

**Expected.** They work, or the changelog says to replace the program. It did say so for rules 3.

**Got.** `verify` exits with 5, which means that a proof is false. `explain` and `export` retry until their timeout, and say that the nodes' terms "are not those that were sealed". An auditor's script would report forgery. The old program's other 15 commands that I tried still work, so nothing else prompts a change. The changelog says only "Update your SDK", for policies that have a currency or metadata (K50).

**Cause.** Results have the new member `outcome`, which `readPlainly` refuses. An export's grounds now cover the models, though its `format` is still `tallyhall-dossier/2`.

**A cure that has not been tried.** Add the line to the changelog. For next time, give a changed export a new `format`, so that an old program can say that it is too old.

**Runs.** 3 of 3. The control, with today's program, passed.

**Test.** `scripts/check-bugs WIRE10` is expected to show it.

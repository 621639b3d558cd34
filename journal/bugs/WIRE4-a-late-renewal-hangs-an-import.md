# WIRE4: one late renewal hangs `import --update`, if replies take a second

**Open. Found by** a tester of the clients.

**It takes** plain use, on a network whose replies take 1 to 3 s

**Steps.** Import a file of renewals, of which one begins five days ago. A proxy adds one second to each reply.

**Expected.** The row is rejected, with "a renewal cannot begin in the past".

**Got.** Every node answers every check with 200, again and again. The command ends at its timeout, with "nothing was imported: gave up". It names no row, so nobody can mend the file. A bad row with another fault is named at once.

**Cause.** `CheckUpdate` in `client/update.go` needs over a third of the nodes to give the same reply, letter for letter. The refusal in `bringTo` quotes the network's time to the second. The client asks one witness after another, so no two agree. `revision` in `policy_history.go` quotes the time too, as for an end of cover that has passed.

**A cure that has not been tried.** Have witnesses agree on ids, effects, codes and fields, and not on a refusal's words. Or keep the time out of those words.

**Runs.** 3 of 3. The control, with another fault in that row, passed.

**Test.** `scripts/check-bugs WIRE4` is expected to show it.

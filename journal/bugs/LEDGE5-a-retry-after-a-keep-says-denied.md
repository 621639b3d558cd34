# LEDGE5: after a keep, the retry of an owed loss now says `denied`

**Open. Found by** a tester of fixes.

**It takes** plain use.

**Steps.** A claim is too early. The policy is moved with `keep`. The sites report a loss from before the move. The claimant retries.

**Expected.** the retry is `awarded`, as under b06ceb11.

**Got.** the plan's last question is `denied`, with `outside_cover`, and is paid 0. The Go and Python SDKs' `retry` return only that one. The 1,000 is on `ID/retry/edition-1`, whose id they drop. A caller that pays what `retry` brings pays nothing, and tells the claimant "no". DUES2's page admits the `denied`. It now hits the commonest case.

**Cause.** `retryEditions` in `internal/api/retry_plan.go` sends the kept edition's question first, which takes the payment. `awaitsEarlierEdition` then finds nothing more owed.

**A cure that has not been tried.** Have `retry` return every question. And give no `denied` to a claim that names no edition, if an earlier edition has awarded its loss: say `already_paid`, or leave it unresolved.

**Runs.** 2 of 2. The control, with no move, passes. So does b06ceb11.

**Test.** `scripts/check-bugs LEDGE5` is expected to show it.

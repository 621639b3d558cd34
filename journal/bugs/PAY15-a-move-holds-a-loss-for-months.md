# PAY15: a payer holds up an owed loss for 90 days, by a move that needs no consent

Found by a tester of payments.

**Steps.** A `port_closure` policy names a claimant, and has a window of 5 s. A covered closure is worth 5,000. The payer moves it alone to version 2, which adds `appeal_window: 90d`. It asks one idle question. The claimant then claims with `"@edition": 1`.

**Expected.** The move needs consent, or the claim is paid after the old edition's window.

**Got.** The claim is accepted with the award 5,000, and waits behind the payer's question, whose window ends in 90 days. By the documents, each of the payer's two appeals opens that window again, which makes 270. A claim that names no edition has the 90 days itself.

**Cause.** Editions share one docket, and consent looked only at sums.

**Fix.** A longer window or patience needs consent. Moves made under rules 3 stand.

**Test.** `TestAMoveLeavesAloneWhatEditionsShare`.

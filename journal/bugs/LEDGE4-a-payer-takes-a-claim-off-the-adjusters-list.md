# LEDGE4: a payer takes an owed claim off the adjuster's list

**Open. Found by** a tester of fixes.

**It takes** a hostile payer.

**Steps.** A broker's claim on a policy with no `incident` ends unresolved. The cover ends, so a retry gets 409. The payer asks an ordinary question under the key `CLAIM-ID/retry`, which is `denied` with `outside_cover`.

**Expected.** the claim stays on the list. The sites report its loss.

**Got.** the list is empty, so `--alike` passes it over too. A ruling by the claim's id still pays 1,000.

**Cause.** `takesOver` in `internal/api/cases.go` counts any later resolved question with that key and the same args. Only the plan applies `mayRetry`, and the hall takes any key. By the code, a template that reads `today` or `asked` is open to the same.

**A cure that has not been tried.** Count a retry only if `mayRetry` would have allowed it at its `asked_at`. That costs a read of the policy's covers.

**Runs.** 2 of 2. The control, with another key, passes. So does b06ceb11.

**Test.** `scripts/check-bugs LEDGE4` is expected to show it.

# DAILY7: a book that ends on 9999-12-31 imports, but cannot be back-tested or updated

**Open. Found by** a tester of daily work.

**It takes** plain use. Policy systems often write 9999-12-31 for "no end".

**Steps.** give a policy in `America/New_York` that last day. Import it, back-test it, and extend another policy to that day with `--update`.

**Expected.** all three take it, as `import`, `create`, `amend` and `renew` do.

**Got.** the back-test stops with `json: error calling MarshalJSON for type time.Time: Time.MarshalJSON: year outside of range [0,9999]`, and names no row. `--update` says "give times between the years 1 and 9999" of a date in 9999.

**Cause.** the last day ends in the year 10000 in UTC. `replay` in `internal/lab/backtest/policy.go`, and the `json.Marshal(wanted)` in `internal/accounts/policy_rows.go`, encode that moment. The other paths take it as no end.

**A cure that has not been tried.** turn an end past 9999 into no end in one place, where dates are resolved.

**Runs.** 3 of 3. The control uses 2099-12-31, and passes.

**Test.** `scripts/check-bugs DAILY7` is expected to show it.

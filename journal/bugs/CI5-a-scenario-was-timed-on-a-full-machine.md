# CI5: a scenario's limit on time was held against starved validators

**Found by** CI, with cold caches.

**How it showed.** `TestACatastropheIsPaidThroughACorrectionAndACrash` paid every policy rightly, the last after 97 s for a limit of 90.

**Cause.** It shared the machine with ten other steps, and with their compilers. Its own report shows the machine 99% busy, and a fifth of a core for each validator.

**Fix.** `scripts/check` compiles all tests first, and runs the scenarios in its first turn, which leaves cores idle. Packages that only compute give way to those with deadlines. The test and its limit are unchanged.

**Test.** Itself.

**The same elsewhere.** `internal/node` and `internal/order` together kept some 260 threads waiting for 32 cores. Beside other load, two tests of the node then ran out of their four minutes. Each package now has a turn.

**Cost.** CI takes several minutes longer.

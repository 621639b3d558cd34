# WIRE8: a mistyped adjuster fails an import with the wrong index, and stops `create_each`

**Open. Found by** a tester of the clients.

**It takes** plain use

**Steps.** Row 2,500 of a book has the adjuster `surveyer`. Import it with `--rejected mend.csv`. Then give `create_each` three policies, of which one has that slip.

**Expected.** "row 2500, column adjuster", that row in `mend.csv`, and two policies made.

**Got.** "404 Not Found: contracts[1176].adjuster". That index counts within one request, and so points to a sound row. No file is written, and other bad rows are not listed. `create_each` raises, and makes nothing.

**Cause.** `checkEnrolled` refuses with `NotFound`. `blamesPolicy` in `internal/api/checks.go` takes only `Invalid` and `Conflict` for a row's fault, so the whole check fails. `checkLots` returns that error without `l.place`. `CreateEach` in Go and `create_each` in Python likewise do not pass over a 404.

**A cure that has not been tried.** Take any refusal whose field begins with `contracts[` for that row's.

**Runs.** 3 of 3. The control, with the payer as adjuster, passed.

**Test.** `scripts/check-bugs WIRE8` is expected to show it.

# PAY2: after a move with `keep`, a later part of an incident was paid by later terms

Found by a tester of payments.

**How it showed.** A foreshock was paid under a limit of 2,000. After a `keep` and a tenfold raise, its main shock was paid 19,000.

**Cause.** The new edition has no cover before the move. It found the first beginning uncovered, and fell back on the later part's own terms.

**Fix.** The new edition settles nothing for such a part. The network asks the edition that kept the incident, whoever had asked.

**Test.** `TestALaterPartIsLeftToTheEditionThatHasKeptItsIncident`.

**Rejected.** The new edition could have judged it by the first version's params. But its template may award otherwise, and `keep` promises that it does not reach back.

**Cost.** If the old sources are dead, the later part gets nothing. `offer` is the move for that.

**Since [one sum](../one-sum.md), this payment is intended.** A later part of an incident gets the better of the first terms and its own, so the story above is paid 20,000 in all. The fix and its test are gone. `TestStories`, in `internal/rules/ledger`, holds the new total.

# H40: each fresh draw had its stage's whole share of the risk again

**Found by** someone whom the record does not name.

**How it showed.** A first answer that is drawn afresh in all of its 12 rounds gave liars a chance of 2e-9 among 400, where the whole contract's `risk` is 1e-9. It takes a change of validators for each draw, so it was remote.
[N17](N17-changes-strand-an-appeal.md) had given appeals more such draws.

**Cause.** Only a draw that read again had stricter bars. A fresh one in the same stage had the first one's.

**Fix.** A fresh draw has the bars of a repeat, for the questions that it takes over.

**Tests.** `TestFreshDrawsShareTheirStagesRisk`, and a planted fault.

**Cost.** A sure count after a change needs as many seats as one that reads again.

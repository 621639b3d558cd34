# KIN2: retractions that won an appeal did not bind the old edition, at sites that had reported late

**Found by** a tester of the fixes to evidence.

**How it showed.** After a harmless move, a claim that named no day was accepted on two sites of five. All five then had the report and a retraction, and the payer won. The retractions went behind a paywall, and a claim under the old edition was paid.

**Cause.** For an earlier edition, an article [tells only of the beginnings that its own site gave](EVID2-a-correction-binds-one-edition.md). Three sites had given none.

**Fix.** Such an article tells of the beginning that fell, as the earlier edition's own sites gave it in articles that overturned it too.

**Test.** `TestALateDenialBindsAnEarlierEditionOnceItIsHushed`.

**Not taken.** To use the beginning that fell, whoever gave it. A payer could add sites of its own, have them report a closure and take it back, and so turn any all-clear into a retraction.

**Cost.** A later all-clear that wins an appeal now binds at late sites too, as it does with no move.

**Since.** [The article's text](../what-a-policy-remembers.md) has taken the place of this rule.

# H27: liars crowded a correction out of the next appeal

**Found by** someone whom the record does not name.

**How it showed.** A payout was overturned by a correction, which then left the feeds. The claimant appealed. That hearing read the old report and not the correction, and the award was paid.

**Cause.** Only a count that paid climbed on until its articles were known to be relied on. Liars named other articles, so the correction was not. An appeal reads 64 links, and the appellants' and the liars' came first.

**Fix.** A count that overturns an answer climbs on too.

**Test.** `TestAttackCrowdingACorrectionOutOfTheNextAppeal`.

**Cost.** If seats name different articles, an overturn takes several times the seats, as a payout does.

**Left.** A first answer that paid nothing did not climb, so if four of its five seats lied, they could crowd out the articles of the fifth. That was not staged. Since [X10](X10-unpaid-answers-article.md) it climbs too.

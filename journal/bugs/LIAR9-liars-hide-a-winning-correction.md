# LIAR9: liars and one slip kept a winning correction out of a policy's memory

A tester of lying validators had three liars of ten, and one honest slip, agree with an overturn without naming its correction. They answered first. The same claim was then made again, and paid.

**Cause.** A count stopped doubting an article once more seats had left it out than could be liars. That allows for no slip.

**Fix, test and cost.** Those of [LIAR4](LIAR4-a-planted-article-voids-later-claims.md), which is its other side.

**Rejected.** Remembering every link of an appeal that wins. A payer could then add a page that it later removes, and void a true claim.

# H34: a payer shopped for a draw that planted an article, and voided a true claim

**Found by** an independent review of the fix of [H25](H25-shopping-for-a-draw.md).

An independent review of the fix of [H25](H25-shopping-for-a-draw.md) found it. With a `risk` of 1e-2, a payer asked 1,480 questions on a decoy policy, until liars held the first seats of a draw.
A true claim joined that hearing. The liars voted for it, and named an article that hangs. The payer appealed, the appeal waited for that article, and the claim ended undetermined.

**Cause.** Whether an article was relied on was always judged by the bars of a contract's first question. So every draw gave the liars that chance anew, which [H11](H11-risk-spent-again.md) and H25 had mended only for the answer.

**Fix.** Articles are held against the bars of the question's own count (`NamingOf`, in `certificate/articles.go`).

**Test.** `TestAPayerShopsForADrawThatPlantsAnArticle`, in `internal/hall`.

**Cost.** Under a template with `articles`, a later question, an appeal or one that joins a hearing takes more seats until its articles are known. That was not measured.
A hearing adds up its articles once for each set of bars among its questions, where it did so once.

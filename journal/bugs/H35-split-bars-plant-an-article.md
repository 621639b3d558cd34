# H35: the bars of a split have an article relied on, whatever the contract's risk

**How it showed.** Among 400 validators, an article that 100 of the first 208 seats name is relied on, also for the millionth question of a contract with a `risk` of 1e-12.
Liars hold that many in about 3 draws of 100 billion. So it is remote, but it is more than that question's share, and every draw gives the chance anew. The test seats them by hand.

**Cause.** Since [H34](H34-a-shopped-draw-plants-an-article.md) the sure bars for an article are the question's own. But the bars of a split serve too, and they do not depend on the risk.

**Not fixed.** Leaving those bars out changes a rule, and costs seats where the honest name different articles. It was not tried.

**Test.** `TestASplitsBarHasNoArticleReliedOn`, in `internal/certificate`, is marked as expected to fail.

# H35: the bars of a split had an article relied on, whatever the contract's risk

**Found by** someone whom the record does not name.

**How it showed.** Among 400 validators, an article that 100 of the first 208 seats named was relied on, also for the millionth question of a contract with a `risk` of 1e-12.
Liars hold that many in about 3 draws of 100 billion. So it was remote, but more than that question's share, and every draw gave the chance anew. The test seats them by hand.

**Cause.** Since [H34](H34-a-shopped-draw-plants-an-article.md) the sure bars for an article are the question's own. But the bars of a split served too, and they do not depend on the risk.

**Fix.** Only the question's sure bars serve, or more seats than there are liars. That goes for those who leave an article out, too. A beginning had the same flaw: see [H36](H36-liars-reveal-first.md).

**Tests.** `TestASplitsBarHasNoArticleReliedOn`, in `internal/certificate`, and a planted fault.

**Cost.** Among 400, an article that half of the seats name is settled when 134 have named it, where 100 of the first 208 would do.

# P1: a liar's vote was remembered for honest ones

**Found by** an independent review of the work for speed. No release had it.

**How it showed.** One of seven validators voted with four sites on a subject that has three. A claim that the six others all bore out was paid nothing.
Which votes a node misread depended on which it had met first since it started, so nodes could also fork.

**Cause.** A template keeps the rankings of votes with a lone statement, by the kinds of their voices. A silent voice's kind is 0, so votes that differ only by silent sites
at the front had one key. The number of sites was checked inside the work that was remembered, and was no part of the key.

**Fix.** A vote is held to its subject's sites before any ranking is looked up (`Case.panelFor`). The panel is part of the key, and now fixes the number of voices.

**Why tests missed it.** Their votes all had the right number of sites, and a restored hall shared its parsed templates with the one that it was compared with.

**Tests.** `TestAVoteWithOtherSitesSharesNoRankingWithATrueOne` and `TestALiarsVoteWithOneSiteTooManyChangesNoOther`.

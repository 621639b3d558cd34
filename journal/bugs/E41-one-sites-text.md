# E41: one site's text kept a corrected payout through both appeals, or voided a clear claim

**Found by** an independent tester of the core.

**How it showed.** An award read `answer.summary.contains("sabotage")`, under a `principle`. Two sites of three corrected the cause to a gale, and the payer appealed twice. Seven of ten claims were paid all the same.
In a first hearing where the first site alone said a gale, nine of ten valid claims were undetermined. No validator lied.

**Cause.** A seat's vote had the text of whichever site came first, and every honest seat chose the same one. The count went by the rulings on that text. Only the hearing on wordings held a text to a quorum of sites,
and an appeal that upholds has none. In a first hearing it had only that one site's text to offer.

**Fix.** If the contract reads such text, a seat gives its own answer a text that a quorum of its sites bear out, and more than say otherwise (`Judge.chooseText`). If there is none, the sources conflict,
or it waits for the sites that could settle that. So a correction changes the seats' rulings, and an appeal needs no further hearing to see it.

**Tests.** The last five of the judge's stories in `wordings`.

**Cost.** Only for templates whose expressions read such text, which no example does. If most sites use the same words, nothing. Otherwise one more round of model calls before the vote, one for each other site,
and two more rounds for each text that is refused. The hearing on wordings reuses those judgments. Causes that conflict now give "the sources conflict", where they left the claim undetermined.

**Left.** Texts that mean the same can still differ in a word that the award looks for, and `criteria` do not compare sites at all. Then one site's words decide: `TestOneSitesChoiceOfWordsDecidesNothing`, which is expected to fail.
A seat cannot tell, since the word may be a param, and its vote serves policies with any. A vote would have to carry every site's text, which was not built.

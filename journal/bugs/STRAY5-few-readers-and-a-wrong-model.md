# STRAY5: a link that few could read, and one wrong model, voided a true claim in seconds

**Found by** a tester of the clients' record.

**How it showed.** An appeal's link was down for two of four validators, one of which had a wrong model. A third was being restarted. The claim ended as a disagreement after two seconds. Without the restart it was held, and paid.

**Cause.** A failed count was put down to a link only if more seats had read that than could be lying, and a seat that was away counted as one that could not. The same was so where only one seat lacked the link.

**Fix.** That many readers are still needed to hold at once, since an invented link must not take the place of another reading. But when the last reading fails, one reader is enough: if it lies, it only delays a question that would have had no answer.
Up to a third of seats that are away count as possible readers. A party's link that a few seats name shows a reader too, since no vote does if each site also has a dead link.

**Tests.** `TestALinkThatFewCanReadAndAWrongModelVoidNoClaim` and `TestDeadLinksHideNoReaderOfAnother`. The second also holds that a try whose seats wait for a link has failed for a fault, where it was called a disagreement.

**Rejected.** To hold every failed count that lacks a link would give a party thirty more readings of an ambiguous question, for the price of an invented address.

**Cost.** If an appeal with a dead link really divides the validators, a liar can have it held, and it then ends with the cause `fault`.

# EVID2 and EVID4: a correction did not bind an earlier edition, and a payer's template did

**Found by** a tester of evidence.

**How they showed.** A move added a site, and the payer won an appeal under the new edition. The holder named another day under the old one, and was paid (EVID2).
A payer offered the same prompt with a field that said "say false if the page tells of no closure". An article on a crane then spoke against a payment, and voided a true claim under the old edition (EVID4).

**Cause.** What had spoken to a later edition bound an earlier one only for the very same prompt. But the claimant chooses part of that, and the model is told more than that.

**Fix.** An article is kept with the manner in which it was read: the prompt before its args, the answer's fields, the zone and the selectors. It has spoken to an earlier edition if that has the same.
It is kept once for each edition, or a payer's reading could widen what a true one was about.
For an earlier edition it tells only of the beginnings that its own site gave, in that hearing or the one that was appealed. Its question's dates count only if both editions reckon them alike.

**Tests.** `TestACorrectionBindsAnEarlierEditionThatReadsAlike`, `TestWhatOnlyAPayersTemplateFindsVoidsNoClaim`, and those of `offered_readings_test.go`.

**What failed.** The manner alone. With the same prompt, a payer's edition could reach further back, or add sites that outvoted the true ones on the beginning. A later short closure then voided the long one, as in [TWIN2](TWIN2-another-question-voids-a-claim.md).
And an edition with another wording, between two that were alike, made the policy forget that a correction had spoken, so a claim was paid over it. A review of the fix found these.

**Cost.** A policy keeps an article once for each edition that has read it, with 24 more bytes of marks and one more span.

**Not taken.** To go by the whole template would lose a correction at any change of the award.

**What was left** has since been [mended by the article's text](../what-a-policy-remembers.md), which replaced this fix. It was [LEFT2](LEFT2-a-later-editions-correction-is-hushed.md). A correction that spoke only in another manner, and [won no appeal on the same prompt](REDO6-one-more-field-loses-a-correction.md), is still read for the earlier edition, and binds it only if the model finds something there. Otherwise its replies are those of the crane.

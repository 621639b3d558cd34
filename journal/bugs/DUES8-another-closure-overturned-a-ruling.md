# DUES8: news of another closure turned a signed ruling into `denied`, for good

**Found by** a tester of sums and outcomes.

**How it showed.** The payer appealed a ruling with a signed date. The sites reported only a short closure, 90 days later. That replaced the ruling, and barred every later one.

**Cause.** An appeal's round compared awards before dates. The verdict was then filed under the adjuster's date.

**Fix.** `Template.AreTwoLosses` is asked first. A report of another loss leaves a paying ruling. With no signed date, the report may be of a loss that the adjuster misdated, so it still replaces the ruling. But if it is far from the adjuster's date, the result is `unresolved`, and the verdict is filed under the report's date alone. A record of rules 5 is counted again by the old rule.

**Cost.** A payer that has signed a wrong date cannot undo it by an appeal. With no signed date, a payer that finds another closure can still leave the claim unresolved, since that looks just like a misdated ruling.

**Tests.** `TestNewsOfAnotherLossLeavesARulingWithASignedDate`, `TestNewsOfWhatMayBeAnotherLossNeitherDeniesARuledOneNorBarsIt` and `TestARulingThatRules5LetAnotherLossReplaceStillVerifies`.

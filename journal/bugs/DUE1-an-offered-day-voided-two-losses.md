# DUE1: an offered day voided two true losses

Found by a tester of policies.

**How it showed.** A payer's own sites invented a closure on the day between two true ones. It paid for one, and every claim on the true ones ended undetermined.

**Cause.** Each loss might be part of the offered one, and added nothing to it. A claim that is left open never becomes the anchor.

**Fix.** Such a claim is settled against the offer's money, and becomes the anchor. The other loss is then apart.

**Test.** `TestAnOfferedDayVoidsNoLossOnEitherSide`.

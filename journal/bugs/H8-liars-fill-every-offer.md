# H8: liars filled every offer of texts, and voided a clear claim

**Found by** an independent review of the kernel.

**How it showed.** Honest seats gave two equivalent beginnings. Liars gave the one between, and a false text. All 21 texts that were offered were theirs, and 20 of 20 claims ended undetermined.

**Cause.** Seats with the leader's beginning were offered first, since a text brought its beginning with it.

**Fix.** A text no longer does ([H10](H10-a-text-brings-its-numbers.md)), so texts are offered in the order of the draw.

**Test.** `TestLiarsFillEveryOfferOfTextsAndVoidAClearClaim`.

**Cost.** None.

# OWE9: a payer stopped the look back, by moving to a template with one more arg

**Found by** a tester of payments and watches.

**How it showed.** The holder gave the new arg, and was paid nothing. No question was asked under the old edition.

**Cause.** An edition that refused the claim's args was passed over.

**Fix.** It gets only the args that it declares. A move that drops or changes one needs consent.

**Test.** `TestOtherArgsInANewEditionLoseNoClaimUnderTheOld`, in `internal/hall`.

**Cost.** Adding a choice to an arg needs consent too.

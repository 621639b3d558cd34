# CASH11: one offered payment made two true losses `already_paid`

Found by a tester of payments.

**How it showed.** The payer's own sites gave two bare days between two true closures. Each closure was then held to the same 5,000.

**Cause.** A claim beside several offered events counted the money of all, but took over only one of them.

**Fix.** A claim under a trusted edition counts an offer's money only by moving it to its own event.

**Test.** `TestOneOfferedPaymentDeniesOneLossAtMost`, and the rule `invented` of `TestHindsightInCrowds`.

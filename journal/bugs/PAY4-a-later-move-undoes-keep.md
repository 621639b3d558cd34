# PAY4: a later, ordinary move undoes an earlier `keep`, and pays a loss that was never covered

Found by a tester of payments.

**Steps.** A watched `port_closure` policy covers Kessa. Orvik closed 20 days ago. Move the policy to Orvik with `earlier: keep`. A claim is `outside_cover`, which is right. Then one news site dies. Change only `sites`, with the usual move.

**Expected.** Orvik's closure stays outside the cover. It was not insured when it began.

**Got.** The watch claims at once, and 5,000 is paid. A more generous template that was adopted "only for the future" would reach back in the same way.

**Cause.** An edition took its start only from the move just before it.

**Fix.** It takes it from the latest `keep` since the last `replace`. Cost: only `replace` now widens a `keep`.

**Test.** `TestAnOfferReachesNoFurtherBackThanTheEditionBeforeIt`.

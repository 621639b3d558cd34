# DUES2: after a move with `keep`, a retry was denied for a loss that was owed

**Found by** a tester of sums and outcomes.

**How it showed.** The retry was `denied` if an edition before the claim's owed the loss, if the loss began after the move, or if the policy had no `incident`.

**Cause.** The only retry named the kept edition. That turned off the look at other editions, and nothing checked that this edition's own cover still ran.

**Fix.** With a ledger, the retry names no edition, and a second question goes to the claim's own, as after an offer. That second question is listed to retry if it is unresolved, or the new sources could deny the retry and leave the loss on no list. With no `incident`, a retry is refused once its edition has ended.

**Cost.** Up to two more hearings. For a loss from before the move, the second question has the payment, and the retry itself may say `denied`.

**Tests.** `TestARetryAfterAKeepReachesTheEditionThatOwes`, `TestARetryThatIsUnresolvedUnderAKeptEditionIsToRetry` and `TestWithNoIncidentNoRetryGoesToAnEditionThatHasEnded`.

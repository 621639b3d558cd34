# OPS1: after an upgrade, an appeal paid an excluded claim

**Found by** a tester of upgrades. A template's award read a judged text. An accepted answer was appealed after the upgrade, with no page changed. Sabotage, which was excluded, was paid 5,000, and a covered loss ended at 0.

**Cause.** Only questions with no answer were stopped on a policy that needs a move. Votes no longer hold judged text, so the appeal's award read an empty one.

**Fix.** Every hearing ends such a question with `needs_move`, and so does a failure in settling it. An answer that nobody appeals is paid as it was accepted. Upholding the answer unheard was rejected, since that takes the appeal away.

**Test.** `TestAnAppealIsNotHeardUnderATemplateThatTheRulesRefuse`, in `internal/hall`.

**Cost.** A payer can put a payment off until the move by appealing.

# M57: one policy's quarantine blinded the watch of its siblings

**Found by** an independent tester of the operator's tools.


**How it showed.** Two policies shared a watch, and the first was quarantined while a check was under way. The sites then reported a closure for twelve turns of the schedule. The second policy got no claim, and the watch said `ok`.

**Cause.** A check is a question on one of the watch's policies, and was held with it. No other was opened for ten minutes.

**Fix.** A watch keeps which policy its check is on. If that is in quarantine at the next turn, it asks on another.

**Test.** `TestAQuarantineThatHoldsACheckDoesNotBlindTheOtherPolicies`, in `internal/accounts`.

**Cost.** A watch's saved state has one more field.

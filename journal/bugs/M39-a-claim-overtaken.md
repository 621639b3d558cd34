# M39: a payer lowered the sum, and overtook a claim on a policy that pays once

**Found by** someone whom the record does not name.

**How it showed.** A claim that was due 1,000 was slow to be heard. The payer amended the payout to 1, and asked itself. That was final first, and the claim got `already_paid`.

**Cause.** Without an incident, terms go by when a question was asked, but the one payment went to whichever was accepted first.

**Fix.** Under `pays: once`, a question that is not the owner's takes its position when it is asked. So nothing that is asked later, under whatever terms, can pass it.

**Test.** `TestAPayerOvertakesAClaimOnAPolicyThatPaysOnce`, in `internal/hall`.

**Cost.** On such a policy, later questions are accepted only once that one has been, or has ended. An owner can still amend before anyone has asked, as the documents warn.

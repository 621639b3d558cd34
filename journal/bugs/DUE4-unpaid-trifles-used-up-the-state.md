# DUE4: a limit of nothing let an unpaid trifle void a loss

Found by a tester of policies.

**How it showed.** After a loss, a payer lowered the threshold and the limit. A tremor was paid nothing, and used up the one claim that `settle.pay` allowed.

**Cause.** The guard of [OWE3](OWE3-an-amendment-used-up-the-claims.md) looked at awards, and not at the limit.

**Fix.** Where the state rations awards, new params need consent if their limit is below an earlier one of the period. That also stops a raised award on a limit that was booked lower.

**Test.** `TestALowerLimitNeedsConsentWhereTheStateRationsAwards`.

**Cost.** The payer of such a policy cannot lower its limit alone until the renewal. Two tests that did so now raise it.

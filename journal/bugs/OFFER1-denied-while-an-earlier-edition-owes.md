# OFFER1: a claim is called denied while an earlier edition owes it

It was found by comparing a ruling with the validators' own result, in a second reading of the fix of [RULED1](RULED1-a-ruling-under-a-meaner-offer.md).

**How it shows.** A strike began on day 25, and the policy would pay 1,000 for it. On day 30 the payer offered an edition that pays nothing. On day 70 the holder claims, and the validators find the strike.
The claim's outcome is `denied`, which users are told means that nothing is owed. The network also asks the claim under the old edition, and that second result pays 1,000.
If the offer pays 1, the claim is `awarded` 1, and the second result pays 999.

No money is lost while the old sources answer. If they do not, the second claim ends unresolved, and it is not on the list to retry. A holder who reads only the first result may then give up a loss that is owed.

**Cause.** A result's outcome speaks only for its own edition, and nothing in the result says that another edition is being asked.

**It is open.** `TestAClaimIsNotDeniedWhileAnEarlierEditionOwesIt` is expected to fail. An adjuster's ruling does not have this bug: it is `unresolved` in such a case.

**Not tried.** The same rule for validators would leave `unresolved` every claim on an earlier loss after any offer, even after a move that only replaces a dead site. Each retry would be unresolved too.
A better cure would have the first result wait for the second, or name it. That changes what a result holds, and so the verifiers of all the SDKs.

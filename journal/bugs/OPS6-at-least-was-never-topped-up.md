# OPS6: after an upgrade, a sole payment on bounds never got the rest

**Found by** a tester of upgrades. Rules 2 paid a policy that pays once 500 for "over 48 hours", with the note `at_least`. After the upgrade a claim for 120 hours was `already_paid`, and 4,500 was lost.

**Cause.** Since rules 3 such a policy waits for the figure, so nothing was left that pays a difference on it.

**Fix.** The books keep such an award as provisional, whether it was final or only accepted. An answer to the same args, under the same params, that differs only where the first gave bounds is settled in its place, less what was paid. It starts from the policy's first state, or a deductible would be taken twice.
The mark comes from the result, so a network that lost it on its way to rules 3 gets it back. Showing the rest as `owed` was rejected, since nobody knows it until the figure is reported.

**Test.** `TestASolePaymentOnBoundsGetsItsRest`, in `internal/hall`.

**Cost.** One more flag in a payment's basis. Whatever other outcomes had counted in that policy's state is lost when the rest is paid.

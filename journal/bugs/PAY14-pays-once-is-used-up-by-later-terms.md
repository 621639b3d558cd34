# PAY14: under `pays: once` with an `incident`, a payer voids a loss by amending after it

Found by a tester of payments.

**Steps.** Add `pays: once` to `earthquake_cover`. A policy names a claimant, and pays 100,000 from magnitude 7. A 7.2 strikes. The payer amends the tiers to pay 1 from magnitude 2. A 2.6 aftershock follows, and the payer claims that. Then the claimant claims the 7.2.

**Expected.** The amendment takes nothing from a loss that had begun.

**Got.** The payer's claim is paid 1. The claimant's has the award 100,000, and is `already_paid`, for good.

**Cause.** The only award went to whichever terms claimed first.

**Fix.** Once cover has begun, new params come only by a move with consent. Cost: that holds for a raise too.

**Test.** `TestNewParamsNeedConsentOnceAPolicyThatPaysOnceHasBegun`.

**Since [one sum](../one-sum.md), a new template of this kind is refused** (`TestANewTemplateWhosePaymentsDependOnTheirOrderIsRefused`). The fix above still holds for templates that were published earlier.

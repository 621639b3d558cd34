# M28: after an amendment, a policy that pays once could not be renewed as it stood

**Found by** someone whom the record does not name.

**How it showed.** A template that pays once began its state with `params.cover`. The cover was amended from 1,000 to 5,000, though the state would still pay only 1,000, and a renewal that changed nothing was then refused.

**Cause.** The first fix of [M25](M25-renewal-keeps-old-cover.md) held a renewal to the state that the policy began with, and did not hold an amendment to it.

**What was undone.** The amendment was refused too. But the documents promise that it is taken, and say what it does: it does not run `initial` again.

**Fix.** Neither is refused. The amendment leaves the state as it is, and the renewal starts one for its own terms, as M25 says.

**Test.** `TestAnAmendedPolicyThatPaysOnceCanBeRenewed`, in `internal/hall`, which now demands that both are taken, and what each period pays.

**Cost.** None.

# M28: after an amendment, a policy that pays once could not be renewed as it stood

**How it showed.** A template that pays once began its state with `params.cover`. The cover was amended from 1,000 to 5,000, though the state would still pay only 1,000, and a renewal that changed nothing was then refused.

**Cause.** Since [M25](M25-renewal-keeps-old-cover.md) a renewal had to give the state that the policy began with. An amendment was not held to that, though it too leaves the state as it was.

**Fix.** One check, `Terms.MayBecome`, holds both to it.

**Test.** `TestAnAmendedPolicyThatPaysOnceCanBeRenewed`, in `internal/hall`.

**Cost.** Such an amendment is refused. No shipped example is affected.

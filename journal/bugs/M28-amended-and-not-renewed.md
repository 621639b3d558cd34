# M28: after an amendment, a policy that pays once could not be renewed as it stood

**How it showed.** A template that pays once began its state with `params.cover`. The cover was amended from 1,000 to 5,000, and a renewal that changed nothing was then refused.

**Cause.** Since [M25](M25-renewal-keeps-old-cover.md) a renewal must give the state that the policy began with. An amendment is not held to that, though it too leaves the state as it was.

**Not fixed.** The amendment could be refused as the renewal is. That changes a rule, and was not tried.

**Test.** `TestAnAmendedPolicyThatPaysOnceCanBeRenewed`, in `internal/hall`, is marked as expected to fail.

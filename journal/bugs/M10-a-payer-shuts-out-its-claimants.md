# M10: a payer could shut its claimants out for as long as it liked

Nine questions a second kept its ration empty, so every honest node refused its holders. And by letting junk contracts' states grow past its room, it had every question on all its contracts refused.

**Cause.** A holder's questions were charged to the owner's own ration and room, and the check on an owner's stored bytes applied to everyone's questions.

**Fix.** An owner's holders have a share of their own: time, memory, long votes, and a line for their turns. A policy with a holder or askers is charged from the start for the
largest state that it can have, so no question on it is refused for its owner's bytes.

**Tests.** `TestAPayerKeepsItsHolderOutWithItsOwnRation` and `TestAPayerShutsOutItsClaimantsByHoarding`, in `internal/accounts`.

**Cost.** An application and its holders together can use twice the time that it could. If a template's state can reach the full 4 kB, an application has room for about 240,000 such policies.

**Still open.** A payer can make itself the holder of a few thousand junk policies, and use up the holders' share with those (`TestAPayerKeepsItsHolderOutWithHoldersOfItsOwn`, which is expected to fail).
Nothing tells its keys from its customers', and all holders together must be bounded. A trial kept a reserve of time for policies that had not asked lately. It passed that test, and was not kept, since the payer can as well fill the holders' line, with questions on sites that hang
(`TestAPayerKeepsItsHolderOutByFillingTheHoldersLine`, in `internal/hall`, which failed with the trial too, and is expected to fail). New policies are nearly free besides. A cure needs a place in the line that is paid for with each policy.
A claimant that is an application, and is named in `askers`, is not affected.

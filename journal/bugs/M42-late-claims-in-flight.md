# M42: late claims that were in flight together could take any amount of every node's time

**Found by** someone whom the record does not name.

**How it showed.** An application had 300 outcomes under an amended limit, and then asked 300 questions on earlier incidents at once. Settling them was priced at 24 s, where its ration allows a burst of 2.
That grows with the product of the two numbers, up to a second for each open question.

**Cause.** [M35](M35-a-refund-cut-short.md) charged for settling outcomes again only afterward. A debt refuses new questions, and these had all been taken.

**Fix.** That work has a ration of its own. Past it, or past a second, a claim is paid what its own terms give, and its period is behind: its results say `not_replayed`. Each new question on the policy pays in advance for
up to a second of the work, which goes on from where it stopped. What it finds is the policy's arrears ([M26](M26-raised-deductible.md)). No claim waits for it, so a payer cannot use it to hold one up.

**Tests.** `TestAttackLateClaimsInFlightTogether`, in `internal/accounts`, and those of M35. With every replay put off by hand, `TestAnyTermsComeToTheSameInAnyOrder` passed on 1,000 histories.
A first version began from the late claim's state as it was paid, and came short in one history of 100. So the work now begins before that claim.

**Cost.** It can take more claims to be paid in full. A payer can use up its holders' ration for this, and they must then ask again. Every outcome under an amended limit keeps its row. A revision and an account have one more field, and the shelf one more section.

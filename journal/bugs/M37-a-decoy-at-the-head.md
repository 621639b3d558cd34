# M37: a payer kept a question of its own ahead of a claim for as long as it liked

**Found by** a search for ways round the fix of [M10](M10-a-payer-shuts-out-its-claimants.md).

**How it showed.** A payer asked on a policy, and appealed the answer, with a hearing that hung. It kept its own line full of junk. A named application's claim was accepted behind that answer, and was not final four hours later, on a
template with five minutes of patience. Under `order: submission` the payer needed no appeal.

**Cause.** Answers become final in order. Each try of the payer's question waited behind all of its junk, and waiting for a turn uses up no patience.

**Fix.** A line has a front, which is served first. It is for what claims may wait behind, and a payer cannot have in any number: an application's appeal, and a question that another application's has a position behind.

**Test.** `TestAPayersOwnLineHoldsUpItsClaimantsDocket`, in `internal/hall`, in both forms. With room for 20 hearings, all taken by junk, the claim is final after 31 minutes.

**Cost.** A parked appeal comes back ahead of its application's other parked questions. A docket and a line have one more field.

**Left.** A question that was parked before the claim came goes to the front only from its next try, unless it is under appeal ([M50](M50-appeals-in-flight.md)) or at the head ([M46](M46-a-holder-behind-its-payer.md)). An appeal of a holder's question, and a question that only a holder's is behind, do not go to the front, since a payer can
stage any number of those. That is [M10](M10-a-payer-shuts-out-its-claimants.md), and a sponsored claim behind them brings them forward.

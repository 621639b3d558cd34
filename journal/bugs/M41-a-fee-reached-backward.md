# M41: a param that only the state read reached backward

**Found by** someone whom the record does not name.

**How it showed.** A template took a fee from its limit for each claim. The payer raised the fee to the whole limit, and asked about a later closure that was worth nothing. An earlier one, which was due 4,000, was paid 0.

**Cause.** Terms had a state of their own only if they differed in a param that `settle.pay` reads ([Y7](Y7-raised-limit.md)). The fee was read by `settle.state` alone.

**Fix.** If `settle.pay` reads the state, every param that goes into the state counts as a limit.

**Test.** `TestAParamThatOnlyTheStateReadsReachesBackward`, in `internal/hall`.

**Cost.** A change of such a param counts toward a period's limits. No shipped example is affected.

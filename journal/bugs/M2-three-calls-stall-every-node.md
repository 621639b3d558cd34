# M2: three calls from any application stopped every node

**Found by** an independent review of contracts and money.

A template declared lists of objects whose 32 fields default to lists of 256. Each `{}` in a question then cost about 2,000 times its price, and one sweep made every block take two minutes.

**Cause.** To see whether a field was set, its default was compared with itself. The same comparison, in `has()`, was priced as one step.

**Fix.** A field that is left out is not compared. `has()`, and selecting a field from an optional, are priced by the size of the default (`contract/expr_estimate.go`).

**Tests.** `TestEmptyObjectsCostThousandsOfTimesTheirPrice`, `TestOneSweepHoldsABlockForMinutes` and `TestAskingWhetherAFieldIsSetIsPricedByItsDefault`, in `internal/hall`.
On four real validators, the review's script had no claim acknowledged in 240 s. Now one is acknowledged a second after the sweep.

**Cost.** A template that loops over `has()` on a long default has a higher price, and may be refused as too costly.

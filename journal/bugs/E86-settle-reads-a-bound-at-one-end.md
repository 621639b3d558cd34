# E86: settle reads a bound at the end that may pay the most

**Found by** the developer who mended [E40](E40-one-site-within-the-tolerance.md#what-only-settle-reads).

**How it showed.** Under `pay: award - answer.salvage`, both sites gave a salvage of 900 to 3,000. Of an award of 5,000, 4,100 was paid, though only 2,000 is sure. It was not run on real nodes. No shipped example has such a `settle`.

**Cause.** `Case.leastAward` tries the award all over a bound, and hands `settle` the first reading with the least award. If the award does not turn on that number, it is the low end.

**Open.** No fix has been tried. One would try `settle.pay` at each such reading, price that, and say what a bound comes to when one end pays nothing. Until then, work such a deduction out in `award`.
`TestABoundThatOnlySettleReadsPaysNoMoreThanIsSure` is expected to fail.

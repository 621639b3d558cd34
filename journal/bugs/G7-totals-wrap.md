# G7: totals went negative

**Found by** an independent review of the commands and their guides.

**How it showed.** In an independent review, two payouts of 5 × 10^18 added up to −8,446,744,073,709,551,616.

**Cause.** The node and the Go SDK added awards in 64 bits.

**Fix.** Both add them in integers of any size, as Python and the explorer already did. The TypeScript SDK throws if a sum is more than a number holds exactly.

**Test.** `TestTotalsGoNegative`.

**Cost.** In Go, `Totals.Awarded` and `Totals.Paid` are `*big.Int`. The JSON is the same.

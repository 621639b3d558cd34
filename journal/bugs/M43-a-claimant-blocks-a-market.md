# M43: a claimant kept a market from closing for as long as it liked

**Found by** someone whom the record does not name.

**How it showed.** An application that may ask on a policy with `pays: once` asked a question that hung, and kept its own line full of junk. The owner's question, or the holder's, had its answer at once,
and was still open an hour later, on a template with five minutes of patience.

**Cause.** Since [M39](M39-a-claim-overtaken.md) such a question takes its position when it is asked. [M37](M37-a-decoy-at-the-head.md) brought the owner's questions to the front of their line when others waited behind them, but not a claimant's.

**Fix.** Any question goes to the front if another application's has a position behind it. Holders and watches count as the owner.

**Test.** `TestAClaimantsOwnLineHoldsUpAMarket`, in `internal/hall`.

**Cost.** A docket has one more field.

# M5: both sides of the example market were paid

**Found by** an independent review of contracts and money.

**How it showed.** With both sides of `event_market` watched, Yes was paid. The feeds rolled over, and at the deadline No was paid too. By hand, a late report did the same the other way round.

**Cause.** There were two. A watch was given its check's answer after the deadline had turned silence into "it did not happen", so it took that for news. And each side
was a contract with a state of its own, which could not close the other.

**Fix.** A watch gets the answer as the seats gave it, and silence never replaces a finding. `event_market` and `match_market`, which had the same fault, are now one contract for the
whole market, whose state records the outcome. Under `pays: once`, a watch also claims on a finding that pays nothing but would change the state, so it closes a market on "no".

**Tests.** `TestAWatchPaysBothSidesOfAMarket`, `TestBothSidesOfTheExampleMarketArePaidByHand` and `TestAMatchWhoseResultIsChangedPaysOneSide`.
The first two made a contract for each side of the example, which can no longer be done. The first now has a two-sided template of its own, and asserts the same. The second asserts that
one side wins, in both orders, watched and by hand.

**Cost.** The two examples have lost their param `backed`.

**Left.** An author can still write a contract for each side, and have both paid by hand. CONTRACTS.md warns of that, and so does `lint` where the side is a param.

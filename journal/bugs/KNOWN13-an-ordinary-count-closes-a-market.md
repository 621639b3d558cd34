# KNOWN13: a "no" that closes a market needs only an ordinary count

**Found by** a review of the limits.

**How it showed.** Among 40 validators, five seats passed an answer that paid nothing, and its `settle.state` then barred every later claim. Liars pass such a count about one time in a hundred.

**Cause.** A vote needed a sure count if it paid, and nothing asked whether it changed the state.

**Fix.** A vote that denies needs a sure count too, unless every update plainly keeps its field when nothing is awarded. A field that only shows the cover left, and that nothing reads, does not count.
That is read off the template. To try the update on the policy's state would be unsound, since answers that are ahead may change that before this one is final.

**Tests.** `TestANoThatClosesAMarketHasASureCount`, `TestWhichDenialsBind`, and `TestADenialThatDoesNotBindChangesNoState` on random updates.
`TestAMadeUpNoSurvivesBothAppeals` needed five liars to close a market. It now has a policy with no state, and `TestLiarsWhoHoldACommitteeCloseNoMarket` has the market.

**Cost.** Such a "no" takes as many seats as a payout. Of the examples only `match_market` changes.

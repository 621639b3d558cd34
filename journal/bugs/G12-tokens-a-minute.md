# G12: twice the tokens of a minute were sent to a provider

**Found by** an independent review of the commands and their guides.

**How it showed.** With `tokens_per_minute` at 400,000, a minute that followed a quiet one sent 799,000.

**Cause.** The limit was a bucket that held a minute's tokens, and filled again meanwhile.

**Fix.** The tokens of the last sixty seconds are added up. A call that is larger than the limit gets a minute to itself.

**Tests.** `TestTwiceTheTokensOfAMinuteAreSent`. `TestLimitsHoldAndRefusalsCostNothing` expected eleven minutes' tokens in ten, and now expects ten.

**Cost, and what is left.** A burst that spends a minute's tokens at once is followed by a minute with none.

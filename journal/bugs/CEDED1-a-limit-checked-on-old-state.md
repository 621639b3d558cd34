# CEDED1: a node that was behind showed a limited token a claim whose policy had moved away

**Found by** the outside check, as `N8`, once each on the networks with seeds 90417 and 90422. A token was limited to one template, and its policy moved to another. About a second after the move's receipt, a node that had just restarted gave that token one of the policy's ended claims.
The token had been allowed to read that same claim before the move.

**Cause.** A node serves an ended claim without waiting for the log. It judged the token's limit by the policy as it then had it, and only afterward made sure that it had heard of every revocation. No key had been revoked, so the reply went out.

**Fix.** For a limited token, a node now makes sure that it is up to date before it reads anything. It already did so for a holder, whose policy can pass to another key.

**Test.** `TestANodeThatIsBehindHeedsAMoveBeyondATokensLimit`, in `internal/api`. It got 200 without the fix.

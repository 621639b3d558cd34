# KIN3: a watch never rests while its finding wavers between two incidents

**Found by** a tester of the fixes to evidence. It is open.

**How it showed.** Two shocks, ten days apart, had both been paid. The feed kept swapping which was the stronger. Each swap brought claims that found nothing, with no slowing. The right sum was paid, but the owner pays for the claims.

**Cause.** `nextClaim` forgets a policy's rests whenever the finding's beginning moves by more than an incident's hours, since no claim has been on what that finding may hide.

**Test.** `TestAWatchRestsThoughTwoPaidShocksTakeTurnsAtBeingTheStronger` is expected to fail.

**What failed.** To keep the rests of the looks behind a finding unless the award has risen. That halved the claims, from 120 an hour to 60, and they still did not slow. It could also delay the look behind a new incident.

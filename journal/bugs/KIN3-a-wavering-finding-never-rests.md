# KIN3: a watch never rests while its finding wavers between two incidents

**Found by** a tester of the fixes to evidence.

**How it showed.** Two shocks, ten days apart, had both been paid. The feed kept swapping which was the stronger. Each swap brought claims that found nothing, with no slowing. The right sum was paid, but the owner pays for the claims.

**Cause.** A watch remembered only its last finding's beginning, and forgot its rests whenever that moved by more than an incident's hours.

**What failed.** To keep the rests of the looks behind a finding unless the award has risen. That halved the claims, from 120 an hour to 60, and they still did not slow. It could also delay the look behind a new incident.

**Fix.** A watch remembers the whole span of the beginnings that it has looked behind. Only a finding outside that span, or a new loss, ends its rest: see [watches-and-the-ledger](../watches-and-the-ledger.md).

**Test.** `TestAWatchRestsThoughTwoPaidShocksTakeTurnsAtBeingTheStronger`.

# LEFT5: a link that bore a claim out voids it by expiring during a hold

**Open. Found by** a tester of the fixes to evidence, as a lead.

**How it shows.** A payer appeals with dead links, and with others that repeat the report. Those then answer 404. The reports stay up, and the claim ends undetermined. With no dead link it is paid, as it is if the links go behind a paywall.

**Cause.** It was not traced. The reason names the expired pages as missing.

**What was tried.** Nothing.

**Test.** `TestALinkThatBoreAClaimOutVoidsNothingByExpiringInAHold` is expected to fail.

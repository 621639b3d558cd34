# LEFT5: a link that bore a claim out voids it by expiring during a hold

**Found by** a tester of the fixes to evidence, as a lead.

**How it showed.** A payer appeals with dead links, and with others that repeat the report. Those then answer 404. The reports stay up, and the claim ends undetermined. With no dead link it is paid, as it is if the links go behind a paywall.

**Cause.** An article that has spoken in a hold may be a correction, so it was waited for to the end. Nothing asked what it had said.

**Fix.** It may expire if its site only repeated the standing answer to the kept count, no count has told against that answer, and its digest has not changed since. The first count climbs while liars could decide what a site said.

**Tests.** `TestALinkThatBoreAClaimOutVoidsNothingByExpiringInAHold` and `TestALinkThatMayBeACorrectionDoesNotExpireInAHold`.

**Rejected.** To let every article of a count that upheld expire. One site's correction can be outvoted, and then go before a second site's link loads.

**Cost.** A page whose text differs from reader to reader has no digest, and is still waited for.

# TOOL6: a node served a given-up payout just before it halted

**Found by** a tester of upgrades.

**Cause.** Peers that stood below the node made it look up to date, and it looked for recoveries only four times a second.

**Fix.** Their word counts only once they have reached the blocks that the node began with. It then looks for a recovery before it serves.

**Test.** `TestAStoreThatOutlastsItsLogAndARecoveryServesNothing`.

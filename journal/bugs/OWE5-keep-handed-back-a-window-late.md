# OWE5: after a keep, the old edition was asked a whole window late

**Found by** a tester of payments and watches.

**How it showed.** A main shock was accepted under the new edition. By the time the old one was asked, the feeds had rolled on.

**Cause.** `handBack` ran as the answer became final. It is [SUM1](SUM1-a-look-back-came-too-late.md) again.

**Fix.** `handBack` is gone. The look back asks an edition that a keep has ended, at acceptance and whoever has claimed, if the answer began within reach of the move.

**Test.** `TestAPayersClaimOnALaterPartReachesTheKeptEditionWhileItIsReported`, in `internal/hall`.

**Cost.** For an incident's hours after a keep, each claim that finds anything is asked twice.

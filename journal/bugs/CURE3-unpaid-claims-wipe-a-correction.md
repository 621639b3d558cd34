# CURE3: unpaid claims pushed a correction out of a policy's memory

A tester of payments lost a claim on appeal, made four claims on short closures with eight links each, and was paid on repeating the first.

**Cause.** Every article of an unpaid hearing opposes, and the newest 24 were kept.

**Fix.** Articles whose hearing lowered an award are kept before all others. Asking alone cannot make one.

**Test.** `TestUnpaidClaimsDoNotCrowdOutACorrectionThatWonAnAppeal`.

**Still open.** A correction that a first hearing read lowered no award, and can still be pushed out: `TestUnpaidClaimsDoNotCrowdOutACorrectionThatAFirstHearingRead`.

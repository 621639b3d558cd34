# CURE3: unpaid claims pushed a correction out of a policy's memory

A tester of payments lost a claim on appeal, made four claims on short closures with eight links each, and was paid on repeating the first.

**Cause.** Every article of an unpaid hearing opposes, and the newest 24 were kept.

**Fix.** Articles whose hearing lowered an award are kept before all others. Asking alone cannot make one.

**Test.** `TestUnpaidClaimsDoNotCrowdOutACorrectionThatWonAnAppeal`.

**Second fix.** A correction that a first hearing read could still be pushed out. A policy that pays a loss once now keeps 96 opposing articles, and one that it must forget leaves a mark with its incident, which stands as a lost page on every site.
Other policies get no mark, since their questions are on unrelated subjects. The owner's questions make a mark that binds only the owner, or a payer could void its holder's claims.

**Test.** `TestUnpaidClaimsDoNotCrowdOutACorrectionThatAFirstHearingRead`.

**Cost.** Up to 16 kB of addresses for a policy, and as many more fetches. A mark spans all its incidents, so it also stops a late claim on one between them.

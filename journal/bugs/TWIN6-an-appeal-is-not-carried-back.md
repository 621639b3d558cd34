# TWIN6: a holder's appeal was not carried to the old edition

Found by a tester of policies and appeals.

**How it showed.** After a loss and a move, a claim found 47 hours. The sites corrected that to 60, and the holder appealed. The question under the old edition stayed at 47, and nothing was paid.

**Cause.** A second look back had the key of the first, and was dropped as a repeat. An appeal that was lost planned none.

**Fix.** Each appeal on the claimant's side is asked under the earlier editions as it is filed, with its links and a key of its own.

**Cost.** The payer bears one more question for each such appeal and edition.

**Test.** `TestAClaimantsAppealIsAskedUnderTheOldEditionToo`.

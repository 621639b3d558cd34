# SUM2: a watch did not look behind a shock that it found before the cover started

**Found by** a reviewer of the money bugs. A policy was bought after a 7.0, with a waiting period. A covered 6.5 followed, and was not claimed.

**Cause.** A period that had yet to begin was passed over, and nothing looked at it again.

**Fix.** The policy is reviewed when the next stretch of cover begins, and its rests start afresh then.

**Test.** `TestAWatchLooksBehindAsCoverStarts`, in `internal/hall`.

**Cost.** One review for each stretch, and some idle claims.

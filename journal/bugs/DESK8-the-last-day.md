# DESK8: "Cover until" named a day that was not covered

**Found by** a tester of the claims desk, in Chromium.

**How it showed.** Cover through 10 February showed as 11 February, and a gap was not shown.

**Cause.** The end of cover is not itself covered, and a contract had only its first start and last end.

**Fix.** The desk shows the last covered moment, in the reader's zone. The API lists the gaps as `lapses`.

**Test.** `TestTheDeskStatesNothingFalse`: "cover has its last day and its gaps".

# D70: an expired token went on reading while the log stood still

**Found by** an independent tester of the operator's tools.


**How it showed.** With the log halted, a token read ended questions 18 s after its expiry.

**Cause.** A token expires by the log's time, and a node went by the last block that it had.

**Fix.** If a node's own clock says that a token has expired, it catches up with the log before it answers. So the log's time still decides, and a wrong clock refuses nobody.

**Test.** `TestATokenExpiresThoughTheLogStandsStill`, in `internal/api`.

**Cost.** Such a token gets 503 from a node that is cut off, and a node whose clock is far ahead answers it more slowly.

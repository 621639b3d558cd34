# SUM1: after a move, the old edition was asked a whole window late

**Found by** a reviewer of the money bugs. A payer moved a policy to a feed that lacked a shock. By the time that the old feed was asked, the shock had left it, and 50,000 was lost.

**Cause.** The network looked back only when a claim had ended.

**Fix.** It does so as the claim is asked, and again whenever an answer comes to stand. Each edition is still asked once.

**Test.** `TestAnOldEditionIsAskedWhileItsReportIsThere`, in `internal/hall`.

**Cost.** One more question, if an appeal changes the beginning.

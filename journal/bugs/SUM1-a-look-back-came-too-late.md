# SUM1: after a move, the old edition was asked a whole window late

**Found by** a reviewer of the money bugs. A payer moved a policy to a feed that lacked a shock. By the time that the old feed was asked, the shock had left it, and 50,000 was lost.

**Cause.** The network looked back only when a claim had ended.

**Fix.** It does so whenever an answer comes to stand, or when the claim has waited 30 seconds. Each edition is still asked once. The first version asked both at once. That let the network's question overtake the claim, whose own result would then say `already_paid`.

**Test.** `TestAnOldEditionIsAskedWhileItsReportIsThere`, in `internal/hall`.

**Cost.** One more question, if an appeal changes the beginning.

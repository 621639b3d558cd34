# WORD1: a refused appeal lost its reason

**How it showed.** Two appeals of one side came at once. If the winner was heard quickly, the loser was told "it was refused when it was first sent; sign it again", though it was sent once. That was so in 32 of 244 refusals in an outside check.

**Cause.** Before a node tells a refusal, it asks the books whether that still holds. By then the first cause had passed, and the books' note keeps a refusal's code but not its words.

**Fix.** The node that carried the request has heard the words, and gives those.

**Test.** `TestARefusedAppealKeepsItsReasonThoughThatHasPassed`.

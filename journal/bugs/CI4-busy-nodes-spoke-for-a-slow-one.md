# CI4: two busy nodes spoke for a slow one that had taken the question

**Found by** CI, on a busy machine.

**How it showed.** `TestLiarsCannotRefuseAQuestionThatWasAcknowledged` got a 429 in one call of five.

**Cause.** The first node was slower than the patience, and the next two that were drawn were the two liars. Two nodes make a 429, and the SDKs returned it at once,
while the first node was acknowledging the question. The test was right: the application was told "busy" of a question that went on to be paid.

**Fix.** In all three SDKs a 429 stands only once every node that was asked has replied or timed out. No more are asked meanwhile, since that would add to a real overload.

**Test.** `TestBusyNodesDoNotSpeakForOneThatHasYetToReply`, on a made-up clock, and its twins in TypeScript and Python. The test that failed is unchanged.

**Cost.** A silent node delays a 429 by up to 20 s.

**Wrong guess.** The first test had three liars among four nodes, and waited for ever for a second witness.

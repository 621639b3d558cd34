# EVID7: a hold's tries ended before the readers of a correction had voted

**Found by** a tester of evidence.

**How it showed.** A payer's links were down, and then loaded for two of four validators, whose models took a few seconds. The false payout was paid. With an instant model, as in most tests, it was undetermined.

**Cause.** Seats that lack the link have nothing new for their models, and vote first. A try ended once no bar could be reached, so no try ever heard the readers. Steering could also end one by reading again, as soon as they were overdue.

**Fix.** A try that would leave the kept count stays open while the seats with news, and those that have yet to vote, are more than could be liars. It is not read again while any of those is at work.
If it ends without them, it has not shown that the link is still down, so at the hold's end more tries follow for a patience.

**Tests.** `TestATryWaitsForTheSlowReadersOfALink` and `TestALastTryWaitsForAReaderThatIsRestarted`. `TestLiarsWhoNeverFinishATryVoidNoHeldAnswer` guards the other side.

**Rejected.** To wait only in the last try misses a link that loads for a while. To call two thirds of the validators in every try is needless if all that were called find nothing new.

**Cost.** In a large network, one seat with news, or one that is away, makes a try call up to two thirds of the validators. Liars and one honest seat can draw a try out for its patience. Neither was measured.

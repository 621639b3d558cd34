# HEAR9: a twin claim is paid over the correction that wins an appeal

A tester of hearings claimed again during the payer's appeal, with links that were down. The twin was paid after the verdict.

**Cause.** A question recalled its policy's articles only when its stage began.

**Fix.** A first hearing that would pass without the articles that have since won an appeal is read again with them.

**Test.** `TestAnOverturnOutdatesWhatWasReadBefore`.

**Cost.** One more reading.

**Second fix.** A twin that had been accepted before the verdict was still paid. The network now files an appeal against it, called a review, which uses none of the parties' own.
Those near on the docket are reviewed at once, so that they share one window. Every answer is checked again just before it is settled.

**Tests.** `TestATwinThatWasAcceptedBeforeAnOverturnIsNotPaid` and `TestAReviewTakesNothingThatIsOwed`. The oracle of `FuzzKernel` wants a cause for each review, and no payment over a twin's verdict.

**Cost.** A hearing and a window for each twin, and one look at the shelf for each settlement. `max_rounds` rose from 30 to 36.

**What failed.** Ending the twin undetermined at settlement broke the promise that a sure answer is lost only to an appeal that does not bear it out.
Reviewing after every lapsed appeal let a payer's junk, appealed during an outage, void its holder's claim.
Keeping each twin's last review for its own turn cost a window each, and a busy policy whose story kept changing fell ever further behind, as `TestSwarm` showed. A review at the head now takes along all that need one.

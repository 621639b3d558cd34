# HEAR9: a twin claim is paid over the correction that wins an appeal

A tester of hearings claimed again during the payer's appeal, with links that were down. The twin was paid after the verdict.

**Cause.** A question recalled its policy's articles only when its stage began.

**Fix.** A first hearing that would pass without the articles that have since won an appeal is read again with them.

**Test.** `TestAnOverturnOutdatesWhatWasReadBefore`.

**Cost.** One more reading.

**Still open.** A twin that was accepted before the verdict is paid, unless it is appealed too: `TestATwinThatWasAcceptedBeforeAnOverturnIsNotPaid`.
Ending it undetermined at settlement was tried, and undone. It broke the promise that a sure answer is lost only to an appeal that does not bear it out, as `FuzzKernel` showed. It needs a hearing that no party has filed for.

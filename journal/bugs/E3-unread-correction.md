# E3: a correction that failed in passing let the corrected report be paid

**Found by** an independent review of evidence.

**How it showed.** The correction came back blank, stopped short, was refused by the provider, or waited too long for a worker. Or the model read it, but it was cut or gave half an answer. Each time the seat voted for the report before it.

**Cause.** The judge told faults that pass from faults that last, and let the older report stand behind the second kind. It cannot tell them apart.

**Fix.** That exception is gone, and `MayReturn` with it. Any later page that was not read bars the reports before it, even one behind a paywall. Half an answer is kept, and bars an earlier report if its fields would change that. A page that found no worker has a reason of its own.

**Tests.** `TestPassingFaultLetsTheCorrectedReportStand`, `TestCorrectionIsReadAndThrownAway` and `TestNoFaultChangesAVote`. `TestPDFThatWaitedTooLongIsCalledHopeless` asked `MayReturn`, and now asks for the new reason. The story in `finding.txt` in which a paywalled follow-up let the report stand pinned the bug, and now ends in an excuse.

**Cost, and what is left.** A site whose latest article on the story is behind a paywall, or is cut and reports nothing, stays unavailable. That can leave a valid claim undetermined, which is better than paying a corrected one.

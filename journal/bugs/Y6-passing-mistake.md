# Y6: a watch never claimed again after a passing mistake

**Found by** an independent review of payments, waiting and restarts.

**How it showed.** The pages were wrong for three seconds, while the watch's claim or the payer's appeal was heard. The claim was final at 0, and no other was opened.

**Cause.** A policy got one claim for each finding, and later checks that gave the same were no news.

**Fix.** The one rule of [M11](M11-watches-miss-payments.md). What is still due is claimed again, once a sure count has found the same again, and less often each time.

**Tests.** `TestAWatchNeverClaimsAgainAfterAPassingMistake`. The last line of `TestAClaimThatWasDeniedByACorrectionIsOpenedAgainIfThatIsUndone` pinned the bug. It now asserts a rest, and then a claim.

**Cost.** A sure check and a claim for each miss.

# Y14: `Verify` passed records that break the rules

**Found by** an independent review of payments, waiting and restarts.

**How it showed.** It passed a unanimous payout that was relabelled as a fault, and an appeal that was filed a day after its window. Such a file still failed its seal.

**Cause.** It took any count as given up, and did not look at the patience or at a window's end.

**Fix.** A count that was given up must have found nothing, with everyone asked or the patience over. A fault must have outlasted the patience. An appeal keeps how far windows had run when it was filed, and that must leave its own open.

**Tests.** `TestVerifyPassesRecordsThatBreakTheRules`. The kernel's fuzzer and the hall's stage still verify every true record.

**Cost.** Three more numbers in each appeal's record.

**Left.** A window also waits for five proposers and a seal. The record holds those heights on the network's word.

An attack on that fix found that `Verify` still passed a record in which a count that had passed was read again. It now does so only where that count was waiting for its articles or its text. The same test shows it.

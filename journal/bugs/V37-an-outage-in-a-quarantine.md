# V37: an outage during a quarantine used up the patience of the questions that it held

**Found by** an independent tester of the operator's tools.


**How it showed.** Three contracts with a patience of 12 s were in quarantine for a minute, and the models were down for 35 s of that. At the release their pages were down for 4 s.
Two claims ended undetermined, and an appeal passed over the correction that it linked, so 500 was paid where 0 was owed. That happened to 11 claims of 11.

**Cause.** Time on the shelf uses no patience, except while the models are down. That exception was also made for a question in quarantine, which could not have been heard anyway.

**Fix.** A stay is excused whole if the contract was in quarantine when it began, or is when it ends (`keptWaiting`).

**Test.** `TestAnOutageDuringAQuarantineUsesUpNoPatience`, in `internal/hall`, with an outage that begins before the quarantine and one that begins during it.

**Cost.** The rest of such a stay is excused too, so a question can wait up to a patience longer in an outage that outlasts the quarantine. A parked question's saved state has one more field.

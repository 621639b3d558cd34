# D25: a keeper with a slow clock dropped a reason that it said it kept

**Found by** an independent review of the API and the SDKs.

**How it showed.** In an independent review's test, the keepers' clocks were ten seconds slow. An appeal just after an erasure was acknowledged, and its reason was nowhere.

**Cause.** A text whose request was not yet on the log was dated by the keeper's clock, and that was compared with the log's time of the erasure.

**Fix.** Only the log decides. While a text's request may still come, the keeper keeps it, shows it to nobody, and looks again every two seconds. See also [X8](X8-erased-copy-stays.md).

**Test.** `TestAReasonAfterAnErasureIsKeptByASlowClock`.

**Cost.** None for a question that has had no erasure.

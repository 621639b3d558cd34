# D42: a proved receipt was forgotten when a write was signed again

**Found by** someone whom the record does not name.

**How it showed.** A question with a statement got its receipt from one node, and the others were unsure for over two minutes. Then they said 401, and the caller was told so, though its question was on the log.

**Cause.** The fix of D8 signs again after two minutes, and counts refusals afresh. It also dropped the nodes that had shown the receipt, which D9's rule rests on.

**Fix.** In all three SDKs those are kept across signatures, as they already were for a batch's rows.

**Tests.** `TestAProvedReceiptOutlastsTheSignatureThatItWasGivenFor`, and its twins in TypeScript and Python.

**Cost.** If a key is revoked between the first witness and the last, the call goes on until its time is up.

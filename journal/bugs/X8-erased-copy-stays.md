# X8: an erased statement stayed on a keeper's disk

**Found by** an independent check of the promises from outside.

**How it showed.** An independent review sent a statement with a request that was refused, as well as with the one that was taken. A copy that reached a slow keeper after the erasure was still on its disk 30 s later.

**Cause.** A copy that was not on the log was dated by its arrival, so it looked newer than the erasure.

**Fix.** Once its author's texts on a question have been erased, a copy whose request is not on the log is destroyed as soon as that request can no longer come. For a statement that is at once, since its key is taken.
For the reason of an appeal it is when the log notes its refusal, the question ends or the signature expires.

**Test.** `TestAnErasedTextDoesNotStayWithARefusedRequest`. The outside check's row A16 held in one run of seven validators under every kind of fault.

**Cost.** The reason of an appeal that the log has neither taken nor refused for good can outlast an erasure by the life of its signature, which is five minutes with the SDKs. Until then it cannot be told from that of a later appeal ([D25](D25-slow-keeper.md)).

## Found in attacking the fix

A refused appeal's reason stayed for those five minutes too. A keeper now asks the books whether its signature is spent (`TestARefusedAppealsReasonDoesNotOutlastAnErasure`).

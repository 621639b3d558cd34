# D51: a refusal under another key made the keepers drop an appeal's reason

**Found by** someone whom the record does not name.

**How it showed.** A question's texts had been erased. A second token of the application signed the same appeal too early, and was refused. The first key then sent that appeal.
The keeper confirmed its reason without storing it, and the log took the appeal. A thief needs a token that may appeal, and to be shown the request beforehand, as by a lying node. A token that may only read cannot do it.

**Cause.** After an erasure, a text is kept only while its request may still come. `Books.Spent` said that it could not once any of the application's keys had been refused, since a keeper's entry did not say which key signed.

**Fix.** An entry names its signer, and only that key's refusal counts against it. Nor does a copy under one key stand in for a copy under another, or the thief could send its own first.

**Tests.** `TestAnotherKeysRefusalDestroysNoReason` and `TestACopyUnderOneKeyDoesNotStandForAnothers`.

**Cost.** The format of the keepers' files has changed, by five bytes an entry. A text that two keys sign before it is on the log is kept twice.

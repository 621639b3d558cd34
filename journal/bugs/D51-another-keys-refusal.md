# D51: a refusal under another key made the keepers drop an appeal's reason

**How it showed.** A question's texts had been erased. A second token of the application signed the same appeal too early, and was refused. The first key then sent that appeal.
The keeper confirmed its reason without storing it, and the log took the appeal. A thief needs a token that may appeal, and to be shown the request beforehand, as by a lying node. A token that may only read cannot do it.

**Cause.** After an erasure, a text is kept only while its request may still come. `Books.Spent` says that it cannot once any of the application's keys has been refused, since a keeper's entry does not say which key signed.

**Not fixed.** Two ways were weighed, and neither was written. An entry could name its signer, which changes the format of the keepers' files.
Or `Spent` could want a refusal under every key, and then a refused reason would outlast an erasure wherever an application has two.

**Test.** `TestAnotherKeysRefusalDestroysNoReason`, in `internal/api`, is marked as expected to fail.

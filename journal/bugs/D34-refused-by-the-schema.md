# D34: a request that the API's schema refused could still be taken

**How it showed.** In an attack on the fix of [D8](D8-refused-then-taken.md), signed requests got 422 from a node, and were taken when a validator put them in its own batch:
a claim whose `args` were `null` or missing, one whose key had a space, and a cancellation that was `null` or had `public`.
The Go SDK also signed a statement or a reason of over 2,048 characters, and the other two had no check of length. The log has only its hash. A claimant who then claimed under a new key could be paid twice.

**Cause.** The schema is checked before the signature, so its refusals are noted nowhere. They are final only if the books refuse the same, and the books allowed more.

**Fix.** The books refuse those forms too. The Go SDK signs no text that is too long. The other two give it a hash that no request may have, so that it gets the same 422 as before, and a batch's other rows are not affected.

**Tests.** `TestAQuestionThatTheSchemaRefusesIsNeverTaken`, `TestACancellationThatTheSchemaRefusesIsNeverTaken`, `TestATextThatIsTooLongIsNeverSigned`, and one of the hash in each of the other SDKs.

**Cost.** A text in a batch, or in `args.statement`, could have 8 KiB. It now has the 2,048 characters that the guide gives.

**Left.** The fault can be in a part of the body that is not signed, such as an unknown member, white space past the limit, or a long text from a signer that is no SDK. The books cannot see that.
A watch of `null` gets 422 from `POST`, and is also the request that stops a watch. The other kinds' schemas were not compared with the books.
A whole fix would read the signature before the schema, and have the log note a refusal that it cannot work out for itself. That was not tried. `TestAPolicyThatTheSchemaRefusesIsNeverMade` is marked as expected to fail.

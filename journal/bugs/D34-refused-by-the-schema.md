# D34: a request that the API's schema refused could still be taken

**Found by** an attack on the fix of [D8](D8-refused-then-taken.md).

**How it showed.** In an attack on the fix of [D8](D8-refused-then-taken.md), signed requests got 422 from a node, and were taken when a validator put them in its own batch.
The fault was in what was signed, as with `args` of `null`, or beside it, as with an unknown member or a statement of over 2,048 characters. A claimant who then claimed under a new key could be paid twice.
A row of a batch likewise got 409 for a key that an earlier row had used, even if that one was refused.

**Cause.** The schema was checked before the signature, and its refusals were noted nowhere. A carrier leaves off all that is not signed, and the books allowed more than the schema.

**Fix.** A signed write is judged by what was signed, and by the books alone (`api/signed.go`). It is held to no schema, so an unknown member or parameter is ignored, and the reply is the log's.
The books refuse the worst forms that the schema did. A node that cannot make out what was signed gives no refusal, but 503 `unverified`.
A signed row whose key an earlier row has waits for that one, and then goes to the books. The Go SDK signs no text that is too long, and the other two give it a hash that no request may have.

The log cannot note a refusal of the envelope instead. Any liar could then spoil a copy of a true request, and have it refused at every honest node.

**Tests.** `TestAPolicyThatTheSchemaRefusesIsNeverMade`, `TestWhatTheLogWouldTakeGetsNoFinalRefusal`, `TestOnlyTheBooksRefuseASignedRowForItsKey`, `TestAQuestionThatTheSchemaRefusesIsNeverTaken`,
`TestACancellationThatTheSchemaRefusesIsNeverTaken` and `TestATextThatIsTooLongIsNeverSigned`. The first wanted 422 and then no policy, which only such a note could give. It now wants that of a bearer, and for a signer 202 and the policy.
One case of the fourth sends a body that is not the one signed, and now wants 503. It is still never taken.

**Cost.** Whoever signs is no longer told of a misspelt member that it did not sign, and gets the books' words for a fault, and not the schema's. A signed watch of `null` stops the watch, by `POST` too.
A text has at most 2,048 characters in a batch too. At first such a node gave 400 or 401, which broke a promise ([D56](D56-refusals-that-are-not-final.md)).

The fix also brought a part of [D55](D55-misspelt-limit.md).

## Found in attacking the fix

TypeScript and Python signed an empty link, or one with a space. A node does not carry that, but links are signed as one line, so the same signature holds for no links, or for two, and a liar could carry those.
Both now refuse to sign it, as Go does (`test_links_that_a_liar_could_carry_as_other_links_are_never_signed`, and its twin in TypeScript).

`TestAStrangerWhoSkipsTheSchemaGetsNothingFinal` sends empty and ill-formed bodies with a false signature to each single write, and gets only `unverified`.

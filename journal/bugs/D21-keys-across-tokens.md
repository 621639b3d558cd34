# D21: an idempotency key did not hold across an application's own tokens

**How it showed.** In an independent review's tests, the same appeal under a rotated key filed a second one, and used up the side's last.
The same claim from a second token that could only ask got 409, "use a new key".

**Cause.** A text's salt follows from the signer's secret, so the same words made another request. Appeals were known only by their digest. The first salt could be had only by reading the statement, which takes the scope `read`.

**Fix.** The books know an appeal by its application, question and key. When a key is reused and only the text's hash differs, the node asks the keepers, who give the first salt only to a signed request with the very same words.
A node that holds a bearer token signs again with it. Otherwise the 409 has the salt, and all three SDKs sign again, once over a third of the nodes have given the same one.

**Tests.** `TestAnAppealSentAgainUnderAnotherTokenIsTheSameAppeal`, `TestTheSameBodyIsTheSameQuestionUnderAnyToken` and `TestOnlyTheSameWordsAreGivenTheirFirstSalt`.
The TypeScript and Python tests send a claim again under another key, but not an appeal.

**Cost.** Each appeal leaves a row on the shelf. Problems have a new field.

**Left.** Once a text has been erased its salt is gone, as it must be, so the same words under another key get 409. Nothing is asked or filed twice.
No fix is possible. Three things are promised of a request under a used key: the same words get 202, other words get 409, and nobody can test guesses at an erased text.
If the first two held after an erasure, the status itself would tell any token whether its guess was right. That is so however the salt is made or kept, a secret that all of an application's tokens share included.
So one of the three must go, and there are only two other choices. To give up the third would let a thief with any token read a short statement that was erased.
To give up the second would acknowledge words that nobody has ever kept, in place of those that were filed. The 409 loses nothing: it says that the first request stands, and the question can be read by its id.
The first key is no exception. It holds the salt, so it can send the same request again, and test guesses too.
`TestAnErasedStatementCannotBeGuessedUnderAnotherToken` holds the third, and `TestTheSameBodyIsTheSameQuestionAfterAnErasure` is marked as expected to fail.

## Found in attacking the fix

That 409 said "use a new key", which would have asked the claim twice. It now says that the first request stands (`TestAClaimWhoseStatementWasErasedIsNotToldToUseANewKey`).

The same words also got 409 while only a past keeper or a stand-in had them, since only the first keepers to answer were heard. The node now asks the others too, for up to two seconds,
which is what other words may wait for their 409 (`TestAFirstSaltIsRecalledFromAPastKeeper`).

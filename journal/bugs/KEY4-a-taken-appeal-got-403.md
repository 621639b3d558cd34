# KEY4: an appeal that was taken got 403 when it was sent again after a change of key

**Found by** a tester of keys.

**Cause.** The route checked for a party before it looked for an earlier copy.

**Fix.** It gets 409, which says that it stands, and so does a repeated question.

**What failed.** Both first got 503. A tester of payments showed that an outbox then retries for ever (DEBT3).

**Test.** `TestAnAppealThatWasTakenIsNotRefusedAfterAChangeOfKey`.

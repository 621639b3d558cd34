# KEY4: an appeal that was taken got 403 when it was sent again after a change of key

**Found by** a tester of keys.

**Cause.** The route checked for a party before it looked for an earlier copy.

**Fix.** It gets 503, which says that it was taken, as a repeated question does.

**Test.** `TestAnAppealThatWasTakenIsNotRefusedAfterAChangeOfKey`.

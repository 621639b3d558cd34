# PAY10: a payment is left out of its period's limit, so the policy pays over it and `cover_left` is false

Found by a tester of payments.

**Steps.** A template has `pays: every_time`, no `incident`, and a `limit`. A policy's payout and limit are 1,000. Send an amendment, a claim and another amendment within 20 ms, so that one block takes them. Neither amendment touches the limit. Then claim again.

**Expected.** The first claim is paid 1,000. `cover_left` is 0, and the second is paid 0.

**Got.** The first is paid 1,000. `cover_left` is still 1,000. The second is paid 1,000 too.

**Cause.** A revision with an empty span was left out of its period, with what it had paid.

**Fix.** One that has paid counts.

**Test.** `TestAPaymentBetweenTwoAmendmentsOfOneBlockCountsAgainstTheLimit`.

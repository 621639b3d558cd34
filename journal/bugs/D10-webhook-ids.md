# D10: a webhook that was used as the guide says paid twice, or never

**Found by** an independent review of the API and the SDKs.

**How it showed.** The guide says to drop repeats by `webhook-id`. In an independent review's test, a lying node sent one proved result under three ids, and a payout of 5 was booked as 15.
Or it first sent an unproved notice under the result's id, and the payout was booked as 0.

**Cause.** No SDK tied the header to the event, or kept a notice from having a result's id.

**Fix.** In all three SDKs, a delivery's `webhook-id` must be its event's id, a result's id is its sealed seq, and no other event may have an id of that form. The last holds in streams too.

**Tests.** `TestAWebhookIsPaidExactlyOnce`, "a webhook's id is that of its result" in TypeScript, and `test_a_webhooks_id_is_that_of_its_result`.

**Cost.** None.

**Left.** Events that are not results have no proof, so a lying node can still send a false one under the id of a true one.

# D6: a revoked token's webhook went on receiving every private claim

**Found by** an independent review of the API and the SDKs.

**How it showed.** An independent review set a webhook with a token, revoked the token, and was still sent the claims that followed.

**Cause.** A webhook kept only the name of its application.

**Fix.** It keeps the public key that set it, which is checked before every attempt to deliver, and after the event was read. While that key is not live the webhook waits where it is, and shows why.
Setting it again under a live key goes on from there. Setting, replaying and removing first make sure that the node is not behind.

**Tests.** `TestARevokedTokensWebhookStops`, `TestAWebhookThatIsSetAgainUnderALiveKeyMissesNothing` and `TestANodeThatIsBehindHeedsARevocation`.

**Cost.** After a key is rotated, its webhooks must be set again. Changing one takes a block or two, and gets 503 at a node that is cut off, which the SDKs wait out. The saved webhooks have a new field.

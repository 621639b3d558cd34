# D18: a lying node turned a call about its own webhook against an honest node's

**Found by** an independent review of the API and the SDKs.

**How it showed.** The liar gave another validator's number as its own, and passed on the call that was then signed. Removing the webhook at the liar removed it at the honest node.

**Cause.** The SDKs asked the node itself for the number that they signed.

**Fix.** The caller gives it: `validators` in each SDK's configuration, and `--validator` beside `--node`. There is no default, since a wrong guess would sign a call for some other node. Commands know a dev cluster's numbers.

**Tests.** `TestACallAboutAWebhookIsNoGoodAtAnotherNode`, and "a node is not asked whose webhooks it has" in TypeScript and Python.

**Cost.** An application with webhooks has one more setting.

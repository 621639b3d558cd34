# D73: a late copy of a change of a webhook undid a later one

**Found by** an independent tester of the clients, on real nodes.

**How it showed.** A relay delayed one connection by 6 s. After 3 s the Python SDK sent a second copy, which succeeded, and the first landed after the caller's next change. A late removal
took away a webhook that had been set again, and no result was delivered. A late `set` brought back one that had been removed, and a private claim went to it. Every call had returned success.

**Cause.** A signed call had no place in any order, and was good any number of times for two minutes.

**Fix.** The log already numbers each application's lists of webhooks at a node ([D68](D68-restored-webhooks.md)). `GET /v1/webhooks` now shows that `serial`, and a signed change must name it. The node compares them once the
change has its turn, and answers 409 if they differ. Every change that succeeds raises the serial, and so a replay now writes a list too. After a success, no copy of that change or of an earlier one can be made, even after a restart or a restore.
All three SDKs, and so the commands, read the serial before a change. After a 409 they read it again and send the change again, which is safe since their caller is still waiting.

To order changes by the time in their signatures was rejected. Two clients' clocks differ, and the node would have to remember removed webhooks across a restore.

**Tests.** `TestALateCopyOfAChangeOfAWebhookUndoesNothing`, `TestOfTwoChangesThatFollowOneSerialOnlyOneIsMade`, and one in each of the other SDKs' tests of liars.

**Cost.** A change takes one more request, and a replay waits for a seal. A signed change with no serial gets 422. One with a bearer token may leave it out, and then has no order: whoever sees it has the token anyway.

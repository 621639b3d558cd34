# D73: a late copy of a change of a webhook undid a later one

**Found by** an independent tester of the clients, on real nodes.

**How it showed.** A relay delayed one connection by 6 s. After 3 s the Python SDK sent a second copy, which succeeded, and the first landed after the caller's next change. A late removal
took away a webhook that had been set again, and no result was delivered. A late `set` brought back one that had been removed, and a private claim went to it. Every call had returned success.

**Cause.** A signed call had no place in any order, and was good any number of times for two minutes.

**Fix.** The log already numbers each application's lists of webhooks at a node ([D68](D68-restored-webhooks.md)). `GET /v1/webhooks` now shows that `serial`, and a signed change must name it. The node compares them once the
change has its turn, and answers 409 if they differ. Every change that succeeds raises the serial, and so a replay now writes a list too. After a success, no copy of that change or of an earlier one can be made, even after a restart or a restore.
All three SDKs, and so the commands, read the serial before a change. After a 409 they read it again and send the change again, if they had sent only one copy.

To order changes by the time in their signatures was rejected. Two clients' clocks differ, and the node would have to remember removed webhooks across a restore.

**Tests.** `TestALateCopyOfAChangeOfAWebhookUndoesNothing`, `TestOfTwoChangesThatFollowOneSerialOnlyOneIsMade`, and one in each of the other SDKs' tests of liars.

**Cost.** A change takes one more request, and a replay waits for a seal. A signed change with no serial gets 422. One with a bearer token may leave it out, and then has no order: whoever sees it has the token anyway.

## An SDK made a change twice

**Found by** an independent tester of the fix, on real nodes. The reply to one client's change was delayed by 6 s. A second client saw that change, and made the opposite one. The first client's second copy got 409 because of its own first.
Its SDK read the new serial and made the change again, which undid the other's: 4 of 4 times in both Python and TypeScript. Go did the same after a 503.

**Fix.** A 409 shows only that this copy was not made. So an SDK takes a new serial only if it has sent no other copy under the old one. Otherwise it fails with an error that says that the change may have been made.
Python and TypeScript also wait 20 s for the reply to a change, as Go does, so that a slow reply puts nothing in doubt.

**Tests.** `TestAChangeOfAWebhookThatIsInDoubtIsNotMadeAfresh`, and two in each of the other SDKs. `TestASignedChangeOfAWebhookMustGiveTheSerial` and `TestAReplayWhileAChangeIsPendingKeepsItsCursor` cover more of the first fix.

**Cost.** A change whose reply was lost, or that got 503 while it was being noted, now ends in that error, and its caller must look. A connection that stalls is given 20 s, where it had 3.

**Limits.** The SDK knows only of the copies that it sent. A proxy that repeats a change by itself, and passes on only the 409, still has it made afresh while the call is open. And the replies have no proof: on plain HTTP, an attacker
who shows a serial from the future gets a change that is good later, for two minutes at most. Reach the node over TLS, with no proxy that repeats writes.

Both are open. `test_a_change_of_a_webhook_that_a_proxy_repeats_is_not_made_afresh`, in the Python SDK, shows the first and is expected to fail. No fix has been tried.
To give up at every 409 would mend the first, but would fail one of any two changes that an application makes at once, even of different webhooks. Otherwise the log must note which request made each list, and a node must prove its serial.

An independent tester showed that `tallyhall webhook set` could then fail after it had set a new secret, which it never printed. Its error now says so, and to run it again. No test shows that.

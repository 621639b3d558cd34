# STRAY1: a bearer's claim got 402 from one node, and another had it taken later

**Fixed. Found by** a tester who recorded clients' requests.

**How it showed.** One claim went to two nodes at once. The first said 402, and the second was cut off just then. Once the cap was raised and the cut healed, the claim was taken. Made again under a new key, it was paid twice.

**Cause.** After a refusal each node signed a second time, so that the note would cover earlier tries ([D58](D58-a-bearers-earlier-try.md)). That signature was a claim of its own, which no note covered.

**Fix.** A node marks its signature as a node's, in what it signs. When the books refuse such a one, their note covers all that any node signed as of an earlier block. A node that has caught up
carries the same signature again, which can no longer be taken, to have the note renewed. It tells the refusal only if that was done.

**Considered.**

- Rounding expiries, so that copies share one, leaves the race at each boundary.
- Widening every note would keep a signer whose clock is slow from trying again.
- With a mark that is not signed, a liar could do that to any signer.

**Tests.** `TestNoNodeSignsAnewWhatAnotherRefusesToABearer` fails without the fix. `TestANodeThatIsBehindTellsABearerNoOldRefusal` guards the renewal.
The tester's script is a race. Without the fix it had 3 of 1,031 refused claims taken, and with it none of 1,303.

**Cost.** A bit of a request's kind on the log. If a refusal's cause goes between the two carriages, the bearer gets 503, where its write used to be taken.

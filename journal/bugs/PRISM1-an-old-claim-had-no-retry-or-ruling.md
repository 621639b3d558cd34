# PRISM1: after the upgrade, an old claim could have no retry and no ruling

**Found by** a tester of the strict reader.

**How it showed.** Under rules 5, a claim with half an emoji in its metadata ended unresolved. After the upgrade its retry and its ruling both got 422, so 1,000 that was owed stayed unpaid.

**Cause.** Both copy the claim's args and metadata, which the [strict reader](../one-meaning.md) now refuses.

**Fix.** What the reader refuses is respelled as the validators read it: the last of two members wins, and half a pair becomes U+FFFD. The node does that for a retry's plan, and each client for a ruling, since a client does not take one node's word for what it signs. A retry that rules 5 took keeps its spelling, and so does a ruling that Go repeats.

**Cost.** Metadata with a number of 1e308 or more, or nested over 64 deep, is left off the new question. The claim keeps it. Args with such a number are still refused. If rules 5 took a ruling with half a pair, Python, TypeScript and the desk hear `idempotency_key_reused` when they repeat it. The ruling stands.

**Tests.** `TestWhatEarlierRulesTookIsRespelled`, and `respell` in each SDK's tests.

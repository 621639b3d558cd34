# D58: a bearer's refusal did not hold for its earlier try, and could outlast its cause

**How it showed.** In an attack on the fix of [D56](D56-refusals-that-are-not-final.md). A question under a bearer token got 503 at one node, and was sent again to another, as that reply asks. There it got 402.
The cap was raised, and a liar carried the signature that the first node had made. A sender who had claimed again under a new key would be paid twice.

The other way round, an appeal that was too early at a node with a fast clock went on getting 409 at the others, after an answer stood. It was told to sign again, which a bearer cannot do.

**Cause.** A node reckoned only with the signature that it made itself. It noted no refusal of a bearer, and took an old note for the books' present word.

**Fix.** A bearer's refusal is noted on the log like a signer's. A 404 still is not, since no node would have carried an earlier try at what does not exist yet.
If an old note covers the signature that a node has just made, it signs again, to expire just after that note.

**Tests.** `TestABearersRefusalHoldsForItsEarlierTry` and `TestAFastClockDoesNotKeepABearersAppealOut`.

**Cost.** A bearer's 402, and those of its 403s, 409s and 422s that a later block could undo, take a block and count against what the node may waste for that application. Past that they are 503s.
On four validators, twelve senders at their cap began to get 503 within seven seconds. An appeal, a holder's claim, a revocation and a new cap then each went through in under a second.

**What a note covers.** It holds for every signature that expires no later, for a bearer as for a signer. If the first node's clock is ahead of the second's by more than the time between the tries, the first try is not among those.
It is then as its own reply said: it may still be taken, at most once under its key.

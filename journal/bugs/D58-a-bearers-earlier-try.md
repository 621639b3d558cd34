# D58: a bearer's refusal did not hold for its earlier try, and could outlast its cause

**Found by** an attack on the fix of [D56](D56-refusals-that-are-not-final.md).

**How it showed.** In an attack on the fix of [D56](D56-refusals-that-are-not-final.md). A question under a bearer token got 503 at one node, and was sent again to another, as that reply asks. There it got 402.
The cap was raised, and a liar carried the signature that the first node had made. A sender who had claimed again under a new key would be paid twice.

The other way round, an appeal that was too early at a node with a fast clock went on getting 409 at the others, after an answer stood. It was told to sign again, which a bearer cannot do.

**Cause.** A node reckoned only with the signature that it made itself. It noted no refusal of a bearer, and took an old note for the books' present word.

**Fix.** A bearer's refusal is noted on the log like a signer's. A 404 still is not, since no node would have carried an earlier try at what does not exist yet.
If an old note covers the signature that a node has just made, it signs again, to expire just after that note.

**Tests.** `TestABearersRefusalHoldsForItsEarlierTry` and `TestAFastClockDoesNotKeepABearersAppealOut`.

**Cost.** A bearer's 402, and those of its 403s, 409s and 422s that a later block could undo, take a block and count against what the node may waste for that application. Past that they are 503s.
On four validators, twelve senders at their cap began to get 503 within seven seconds. An appeal, a holder's claim, a revocation and a new cap then each went through in under a second.

## Found in attacking the fix

A note holds for the signatures that expire no later than its own. Twice it missed the first try, which was then taken after a 402.

- The first node's clock was ahead of the second's by more than the time between the tries.
- The first try had been signed to outlast an old note. The second node gave the same refusal as that note, and so noted nothing.

**Fix.** A node dates a bearer's signature by the log's time, and not by its own. If the log refuses it, the node, which has caught up by then, signs and tries once more.
That signature expires no sooner than any that an honest node has made before. The second try also serves a node that was so far behind that its first signature had expired.
An old note always makes a node sign again.

**Tests.** `TestABearersRefusalHoldsWhateverTheNodesTakeTheTimeToBe`, `TestAnOldNoteDoesNotSpeakForABearersLaterTry` and `TestANodeThatIsFarBehindTakesABearersWrite`.
`TestAWeakOrRevokedTokenPutsNoRefusalOnTheLog` shows an attack that failed.

**Cost.** A bearer's noted refusal goes on the log twice, so it takes twice as long, and the 503s begin after half as many. The figures above are from before that.

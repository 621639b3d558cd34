# D43: one node could say that a sweep was done, or that an epoch had begun

**Found by** someone whom the record does not name.

**How it showed.** `Sweep` and `HandIn` returned the first node's reply. So `contract sweep` could end early with a false count, and `change submit` could print "has begun" for a change that a liar had dropped, such as its own removal.

**Cause.** Neither has a proof, and neither asked for witnesses.

**Fix.** In all three SDKs, both take over a third of the client's nodes. How far an unfinished sweep has got is still one node's word.

**Tests.** The cases "sweep" and "hand in" of [sdk/lies.json](../../sdk/lies.json).

**Cost.** Two requests with four nodes.

**Left.** `change submit` with one or two nodes takes one's word, as any client of so few does.

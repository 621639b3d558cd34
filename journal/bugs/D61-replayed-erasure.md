# D61: a restart replayed an erasure, and the keepers destroyed a later reason

**Found by** an independent tester of the operator's tools.

**How it showed.** A claimant erased its statement, and then appealed with a reason. Each keeper got a new disk in turn, and was repaired. All nodes were then restarted before a checkpoint
had passed the erasure. The reason was on no disk, in 3 runs of 3.

**Cause.** After an erasure, a text is kept only if its request came later, or may still come. A repaired copy has no signature, since its request has come. But a node that replays its log
is for a moment between the erasure and the appeal, and it took the request's absence for final. A validator that had left made the same mistake, and did not hand the reason on.

**Fix.** A keeper destroys a text at once only if its log has the request and then the erasure, which no later block can change. Before it acts on a request's absence it hears back from the log,
as its hourly review always did. A leaver cannot do that, so it hands such a text on, and its heirs judge it.

**Test.** `TestAReplayedErasureDestroysNoLaterReason`, at a keeper and at one that has left.

**Cost.** An erased text whose request was refused is overwritten a block or two later, and not while its keeper is cut off. Nobody is shown it meanwhile. A leaver that still has one sends it to its heirs, who drop it.

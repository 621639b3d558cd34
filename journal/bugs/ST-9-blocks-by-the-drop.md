# ST-9: a liar kept a node from ever asking for a snapshot

**Found by** an independent review of storage.

**How it showed.** A liar had kept the blocks that all others had pruned, and handed a wiped node one every 1.5 s. The node fell ever further behind.

**Cause.** A node asked for a snapshot only after 2 s with no block. It also listened to one peer for as long as that sent eight blocks a second, which is slower than a busy log grows.

**Fix.** A peer that has pruned a block says where its log begins. A node that is behind, and has been below that for 2 s, asks for a snapshot, whatever blocks it gets meanwhile.
And a peer must serve a whole answer twice as fast as the log can grow, or the node picks another.

The first version forgot a peer's answer with its link. `TestRandomChangesUnderLoad` then met a halt: the log waited at a boundary for a newcomer whose only links were scouts, none of which lasted 2 s. The answers are now kept by member.

**Tests.** `TestOldBlocksByTheDropDoNotKeepANodeFromItsSnapshot`, `TestANodeWhoseLinksAreAllBriefSeesThatItIsStranded` and `TestOnePeerCannotHoldALaggardsEar`, in `internal/order`.

**Cost.** The answer "pruned" carries another height than before. A node that is catching up from the log now also asks for a snapshot if one peer keeps less log, or says so. It goes on with whichever comes first.

# ST-1: one unsigned frame from a member ended every validator

**Found by** an independent review of storage.

**How it showed.** A member sent a proposal for height 0, with one byte for a signature. Every node that read it panicked, and would again after each restart.

**Cause.** CometBFT allows height 0. Its turn is -1, and gossip looked up that turn's proposer. Nothing on a link's goroutine recovered from a panic, as CometBFT's own connections do.

**Fix.** A proposal below height 1 is junk. And a panic while handling any peer's frames, on the links for gossip, offers, epochs and calls, now ends that link, and gets a member banned, with the stack in the log.

**Tests.** `TestAProposalForHeightZeroIsJunkAndNoPanic` and `TestAPanicOnALinkIsItsPeersFault` in `internal/order`, and `TestOneFrameFromALiarEndsNoValidator` in `internal/node`, on real processes.

**Cost.** None.

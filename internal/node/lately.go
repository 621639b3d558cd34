package node

import (
	"context"
	"time"
)

const (
	// maxStale is how long after a key's revocation a node may still serve it what it could read before.
	maxStale = 3 * time.Second
	// oldestWord is the age up to which a peer's word of its height is taken. It then serves for the rest of maxStale.
	oldestWord   = 2 * time.Second
	frontierPoll = 5 * time.Millisecond
)

func (b backend) SyncLately(ctx context.Context) error {
	called := time.Now()
	since := called.Add(-oldestWord)
	var frontier uint64
	for isKnown := false; ; {
		if level := b.levelAt.Load(); level != nil && called.Sub(*level) < maxStale {
			return nil
		}
		// Peers that stand below the blocks that this node began with may have given those up.
		if height, ok := b.log.Frontier(since); ok && height+1 >= b.hadBlocks && (!isKnown || height < frontier) { // A liar may have been the first to answer.
			frontier, isKnown = height, true
		}
		if isKnown && b.replica.Height() >= frontier && !b.isGivenUp() {
			b.levelAt.Store(&since)
			return nil
		}
		select {
		case <-time.After(frontierPoll):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

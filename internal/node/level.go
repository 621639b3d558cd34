package node

import (
	"context"
	"sync"
	"time"
)

// A wait for the frontier looks again after so long, and then half as often each time.
const firstFrontierLook, slowestFrontierLook = time.Millisecond, 16 * time.Millisecond

func (b backend) SyncAsOf(ctx context.Context, moment time.Time) error {
	called := time.Now()
	frontier, isKnown := uint64(0), false
	for wait := firstFrontierLook; !b.level.covers(moment); wait = min(2*wait, slowestFrontierLook) {
		// Peers that stand below the blocks that this node began with may have given those up.
		if height, ok := b.log.Frontier(called); ok && height+1 >= b.hadBlocks && (!isKnown || height < frontier) { // A liar may have been the first to answer.
			frontier, isKnown = height, true
		}
		if isKnown && b.replica.Height() >= frontier && !b.isGivenUp() {
			b.level.advance(called)
			return nil
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// A level is the moment before which a node has applied all that was acknowledged.
type level struct {
	mu sync.Mutex
	at time.Time
}

func (l *level) covers(moment time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.at.After(moment)
}

func (l *level) advance(to time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if to.After(l.at) {
		l.at = to
	}
}

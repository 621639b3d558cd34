package node

import (
	"context"
	"slices"
	"sync"
	"time"
)

// A node has two ways to learn that it has missed nothing. It can ask the members where they stand, which is quick and works through a halt,
// but takes two packets for each member. Or it can put a nonce in its next batch, which costs nothing and takes a step.
//
// So in a large network a node with readers keeps a nonce on its way, and asks the members only when none has come back lately.
// Among 400, asking for every read made about half of a validator's packets: see journal/fixed-cost.md.

const (
	// mostPolled is the size of the largest network in which a node always asks the members.
	mostPolled = 32
	// In a larger one, it sends a nonce so often while it has readers, and asks the members once none has come back for so long.
	nonceInterval, staleLevel = 500 * time.Millisecond, 2 * time.Second

	// However many readers wait, a node asks one member only so often: for each member of a small network, or in a large one.
	leastPollGap, pollGapEach, largePollGap = 5 * time.Millisecond, 500 * time.Microsecond, time.Second
	// A wait for the frontier looks again after so long, and then half as often each time.
	firstFrontierLook, slowestFrontierLook = time.Millisecond, 16 * time.Millisecond
)

func (b backend) SyncAsOf(ctx context.Context, moment time.Time) error {
	members, since := b.Epoch().Size(), time.Now()
	if members > mostPolled { // Most readers came seconds ago, and one poll can serve them all for that long.
		since = moment.Add(time.Nanosecond)
	}
	frontier, isKnown := uint64(0), false
	return b.level.await(ctx, moment, members, b.outbox.Fence, func(gap time.Duration) bool {
		if members > mostPolled && b.heardThrough()+leastLag < b.log.Head() {
			return false // It could not serve them yet, and a node that lags has no processor to spare.
		}
		// Peers that stand below the blocks that this node began with may have given those up.
		if height, ok := b.log.Frontier(since, gap); ok && height+1 >= b.hadBlocks && (!isKnown || height < frontier) { // A liar may have been the first to answer.
			frontier, isKnown = height, true
		}
		if isKnown && b.heardThrough() >= frontier && !b.isGivenUp() {
			b.level.advance(since)
			return true
		}
		return false
	})
}

// A level is the moment before which a node has applied all that was acknowledged.
type level struct {
	mu     sync.Mutex
	at     time.Time
	heard  time.Time // when it last rose, which is a whole trip through the log after that moment
	fences []fence   // on their way, oldest first
}

// A fence is closed once the node has applied all that was ordered before a moment.
type fence struct {
	closed <-chan struct{}
	at     time.Time
}

// await returns once the level has passed a moment, among so many members. A poll reports whether their answers have brought it there.
func (l *level) await(ctx context.Context, moment time.Time, members int, newFence func() <-chan struct{}, poll func(gap time.Duration) bool) error {
	gap, patience := max(leastPollGap, time.Duration(members)*pollGapEach), time.Duration(0)
	var back <-chan struct{}
	if members > mostPolled {
		gap, patience, back = largePollGap, staleLevel, l.fenceAfter(moment, newFence)
	}
	for look := firstFrontierLook; ; look = min(2*look, slowestFrontierLook) {
		at, heard := l.get()
		wait := patience - time.Since(heard)
		if at.After(moment) || wait <= 0 && poll(gap) {
			return nil
		}
		select {
		case <-back:
			return nil
		case <-time.After(max(wait, look)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// fenceAfter returns the first fence that will bring the level past a moment. It also sends one ahead of the next readers, if that is due.
func (l *level) fenceAfter(moment time.Time, newFence func() <-chan struct{}) <-chan struct{} {
	const mostFences = 16 // A halted log returns none.
	l.mu.Lock()
	defer l.mu.Unlock()
	newest, now := l.at, time.Now()
	if n := len(l.fences); n > 0 && l.fences[n-1].at.After(newest) {
		newest = l.fences[n-1].at
	}
	if !newest.After(moment) || now.Sub(newest) >= nonceInterval {
		next := fence{newFence(), now}
		l.fences = slices.DeleteFunc(l.fences, func(f fence) bool { return f.closed == next.closed }) // Its nonce had yet to leave.
		l.fences = append(l.fences[max(0, len(l.fences)-mostFences):], next)
	}
	for _, f := range l.fences {
		if !f.at.Before(moment) {
			return f.closed
		}
	}
	return nil
}

func (l *level) get() (at, heard time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fences = slices.DeleteFunc(l.fences, func(f fence) bool {
		select {
		case <-f.closed:
			l.raise(f.at)
			return true
		default:
			return false
		}
	})
	return l.at, l.heard
}

func (l *level) advance(to time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.raise(to)
}

func (l *level) raise(to time.Time) {
	if to.After(l.at) {
		l.at, l.heard = to, time.Now()
		if latest := to.Add(staleLevel); l.heard.After(latest) { // Nobody may have looked since it came.
			l.heard = latest
		}
	}
}

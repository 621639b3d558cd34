package webhook

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/client"
)

const (
	maxPosting  = 64   // requests to one receiver at a time, whatever the others do
	maxBorrowed = 320  // more, from the spare ones
	spareTurns  = 1024 // that all receivers share, so that slow ones cannot use up the node's sockets
	maxAhead    = 1024 // events that are held past the oldest undelivered one
)

// turnsWithin shares out sockets among the most hooks that there can be. As many may be idle as are spare.
func turnsWithin(sockets int) (own, spare int) {
	spare = max(1, min(spareTurns, sockets/6))
	return max(1, min(maxPosting, (sockets-2*spare)/maxHooks)), spare
}

// A parcel is an event on its way, with any stretch of history after it that has none to send.
type parcel struct {
	event     *client.Event
	through   string
	delivered bool
}

// lanes deliver one hook's events. Each contract has a lane, in which an event
// waits for the one before; the lanes go side by side.
type lanes struct {
	board   *Board
	hook    *hook
	feed    Feed
	room    chan struct{} // one for each parcel in ahead
	posting window        // has each request, or wait for a turn
	own     chan struct{} // one for each that has not borrowed its turn
	running sync.WaitGroup

	// These are under the board's lock.
	ahead []*parcel // in order; the hook's cursor is just before the first
	queue map[string][]*parcel
	rest  time.Time // until when the receiver has asked to be left alone
}

// follow delivers a hook's events until ctx ends.
func (b *Board) follow(ctx context.Context, h *hook, feed Feed) {
	l := &lanes{board: b, hook: h, feed: feed, room: make(chan struct{}, maxAhead), queue: map[string][]*parcel{}}
	l.posting.size, l.own = maxPosting, make(chan struct{}, b.own)
	defer l.running.Wait()
	if !b.persist(ctx, h, "", func() error { return b.confirm(ctx, h) }) {
		return
	}
	if !b.persist(ctx, h, "", func() error { return b.trustCursor(h, feed) }) {
		return
	}
	for after := (Place{ID: h.Through}); ctx.Err() == nil; {
		var events []client.Event
		b.persist(ctx, h, "", func() error {
			next, through, err := feed.Next(ctx, h.App, h.Payers, h.wantsNotices(), after)
			if err != nil {
				return errors.Join(errFeed, err)
			}
			events, after = next, through
			return nil
		})
		for _, event := range events {
			if len(h.Types) == 0 || slices.Contains(h.Types, event.Type) {
				event.MissedAfter, after.Missed = after.Missed, ""
				l.add(ctx, &parcel{event: &event, through: event.ID})
			}
		}
		l.pass(ctx, cmp.Or(after.Missed, after.ID))
	}
}

func (h *hook) wantsNotices() bool {
	return len(h.Types) == 0 || slices.ContainsFunc(h.Types, func(t client.EventType) bool { return !t.IsResult() })
}

func (l *lanes) add(ctx context.Context, p *parcel) {
	select {
	case l.room <- struct{}{}:
	case <-ctx.Done():
	}
	if ctx.Err() != nil { // One may have been left out, so the cursor must not pass any later one.
		return
	}
	l.board.mu.Lock()
	defer l.board.mu.Unlock()
	l.ahead = append(l.ahead, p)
	contract := p.event.Question.Contract
	l.queue[contract] = append(l.queue[contract], p)
	if len(l.queue[contract]) == 1 {
		l.running.Go(func() { l.run(ctx, p) })
	}
}

// pass has the cursor go on to through, once all that is ahead has been delivered.
func (l *lanes) pass(ctx context.Context, through string) {
	l.board.mu.Lock()
	defer l.board.mu.Unlock()
	switch {
	case ctx.Err() != nil: // An event may have been left out.
	case len(l.ahead) > 0:
		l.ahead[len(l.ahead)-1].through = through
	default:
		l.hook.Through, l.board.moved = through, true
	}
}

// run empties one contract's lane.
func (l *lanes) run(ctx context.Context, p *parcel) {
	for p != nil {
		taken := l.board.persist(ctx, l.hook, p.event.ID, func() error { return l.try(ctx, p) })
		if !taken {
			return
		}
		p = l.finish(p)
	}
}

// try holds a turn for one request only, or the lanes that a receiver refuses would shut out the rest.
func (l *lanes) try(ctx context.Context, p *parcel) error {
	if err := l.posting.enter(ctx); err != nil {
		return err
	}
	defer l.posting.leave()
	for wait := l.restFor(0); wait > 0; wait = l.restFor(0) {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	turns := l.takeTurn()
	defer func() { <-turns }()
	if live, err := l.feed.Live(ctx, l.hook.App, l.hook.Key); err != nil {
		return errors.Join(errFeed, err)
	} else if !live {
		return errKeyEnded
	}
	began := time.Now()
	err := l.board.post(ctx, l.hook, p.event)
	l.posting.note(time.Since(began), err == nil)
	if a, ok := errors.AsType[answered](err); ok && a.isBusy() {
		l.restFor(a.retryAfter)
	}
	return err
}

// takeTurn returns where to give it back. Requests end with their context, so it needs none.
func (l *lanes) takeTurn() <-chan struct{} {
	select {
	case l.own <- struct{}{}:
		return l.own
	default:
	}
	select {
	case l.own <- struct{}{}:
		return l.own
	case l.board.spare <- struct{}{}:
		return l.board.spare
	}
}

// restFor leaves the receiver alone for so long at least, and returns for how long it is.
func (l *lanes) restFor(least time.Duration) time.Duration {
	l.board.mu.Lock()
	defer l.board.mu.Unlock()
	wait := max(time.Until(l.rest), least)
	l.rest = time.Now().Add(wait)
	return wait
}

// finish returns the next parcel in the same lane, or nil.
func (l *lanes) finish(p *parcel) (next *parcel) {
	l.board.mu.Lock()
	defer l.board.mu.Unlock()
	p.delivered = true
	l.advance()
	contract := p.event.Question.Contract
	if len(l.queue[contract]) == 1 {
		delete(l.queue, contract)
		return nil
	}
	l.queue[contract] = l.queue[contract][1:]
	return l.queue[contract][0]
}

func (l *lanes) advance() {
	for len(l.ahead) > 0 && l.ahead[0].delivered {
		l.hook.Through, l.board.moved = l.ahead[0].through, true
		l.ahead = l.ahead[1:]
		<-l.room
	}
}

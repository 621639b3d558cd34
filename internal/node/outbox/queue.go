package outbox

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	maxRequests, maxRequestBytes = 50_000, 16 << 20 // in a queue; past either, the longest line loses its last

	turnBytes = 1 << 10 // what a line may send in its turn
)

// A ticket is a request that has yet to reach the log.
type ticket struct {
	record.Request
	call   context.Context // of whoever waits for its receipt
	serial uint64          // in order of arrival
	urgent bool            // it is to be demanded, and waits for no window
}

// weight is about how many bytes it takes on the log.
func (t *ticket) weight() int {
	return t.Size() + len(t.App) + len(t.Key) + len(t.Subject) + len(t.Signature)
}

// path names its lines, from the widest. There can be any number of holders, so they count as one application.
// A request that may be too long for the window may have to wait for its spacing, so no short one stands behind it.
func (t *ticket) path() []string {
	kind := t.Kind.String()
	if t.weight() > leastWindow {
		kind += "/long"
	}
	if record.HolderKey(t.App) != nil {
		return []string{"/holders", kind, t.App}
	}
	return []string{t.App, kind, string(t.Signer[:])}
}

// isForsaken reports whether nobody would hear of a receipt that came at a time. Some requests must land
// all the same: an appeal's window is running, a revoked key may be in use, and nobody sends a node's own again.
func (t *ticket) isForsaken(at time.Time) bool {
	if t.Kind == record.Appeal || t.Kind == record.RevokeKey || t.App == "" {
		return false
	}
	deadline, ends := t.call.Deadline()
	return t.call.Err() != nil || ends && deadline.Before(at)
}

// A queue shares the way to the log, and the room to wait for it, among applications. Each one's part is shared among
// the kinds of request, and each kind's among the keys that sign. So a burst holds up only the like of itself.
type queue struct{ line }

// A line has either tickets, or narrower lines that take turns by deficit round robin.
type line struct {
	name            string
	requests, bytes int // in all
	debt            int // bytes that it has sent ahead of its turns

	tickets []*ticket
	turns   []*line // none is empty
	named   map[string]*line
}

// push reports whether there was room for a ticket, which may have been made at the cost of a longer line.
func (q *queue) push(t *ticket) (kept bool) {
	q.put(t, t.path())
	for q.requests > maxRequests || q.bytes > maxRequestBytes {
		if q.evict() == t {
			return false
		}
	}
	return true
}

// drain takes out every ticket.
func (q *queue) drain() (all []*ticket) {
	for q.requests > 0 {
		all = append(all, q.next(func(*ticket) bool { return true }))
	}
	return all
}

func byArrival(tickets []*ticket) []*ticket {
	slices.SortFunc(tickets, func(a, b *ticket) int { return cmp.Compare(a.serial, b.serial) })
	return tickets
}

func (l *line) count(t *ticket, times int) {
	l.requests, l.bytes = l.requests+times, l.bytes+times*t.Size()
}

func (l *line) put(t *ticket, path []string) {
	l.count(t, 1)
	if len(path) == 0 {
		l.tickets = append(l.tickets, t)
		return
	}
	if l.named == nil {
		l.named = map[string]*line{}
	}
	inner := l.named[path[0]]
	if inner == nil {
		inner = &line{name: path[0]}
		l.named[inner.name], l.turns = inner, append(l.turns, inner)
	}
	inner.put(t, path[1:])
}

// next takes out the ticket whose turn it is, or returns nil. A line whose first may not leave misses its turn.
func (l *line) next(mayLeave func(*ticket) bool) (t *ticket) {
	if len(l.tickets) > 0 && mayLeave(l.tickets[0]) {
		t, l.tickets[0], l.tickets = l.tickets[0], nil, l.tickets[1:]
		l.count(t, -1)
		return t
	}
	for missed := 0; missed < len(l.turns); l.turns = append(l.turns[1:], l.turns[0]) {
		inner := l.turns[0]
		if inner.debt > 0 {
			inner.debt, missed = inner.debt-turnBytes, 0
			continue
		}
		if t = inner.next(mayLeave); t == nil {
			missed++
			continue
		}
		inner.debt += t.weight()
		if inner.requests == 0 {
			l.turns = l.turns[1:]
			delete(l.named, inner.name)
		}
		l.count(t, -1)
		return t
	}
	return nil
}

// evict takes out the last ticket of the longest line.
func (l *line) evict() (t *ticket) {
	if last := len(l.tickets) - 1; last >= 0 {
		t, l.tickets[last], l.tickets = l.tickets[last], nil, l.tickets[:last]
	} else {
		t = slices.MaxFunc(l.turns, func(a, b *line) int { return cmp.Compare(a.length(), b.length()) }).evict()
		l.prune()
	}
	l.count(t, -1)
	return t
}

// length is in bytes, where a short request counts as its part of a queue's room.
func (l *line) length() int { return max(l.bytes, l.requests*(maxRequestBytes/maxRequests)) }

// shed drops the tickets that would be forsaken by a time. Their senders will send them again, so to
// carry them would fill the blocks with requests that nobody hears of, while the new copies waited in turn.
func (l *line) shed(by time.Time) {
	l.tickets = slices.DeleteFunc(l.tickets, func(t *ticket) bool { return t.isForsaken(by) })
	l.requests, l.bytes = 0, 0
	for _, t := range l.tickets {
		l.count(t, 1)
	}
	for _, inner := range l.turns {
		inner.shed(by)
		l.requests, l.bytes = l.requests+inner.requests, l.bytes+inner.bytes
	}
	l.prune()
}

func (l *line) prune() {
	l.turns = slices.DeleteFunc(l.turns, func(inner *line) bool {
		if inner.requests == 0 {
			delete(l.named, inner.name)
		}
		return inner.requests == 0
	})
}

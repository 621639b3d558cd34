package judge

import (
	"cmp"
	"container/heap"
	"errors"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
)

// shares is how the model's slots are divided while every class has work, so
// that none can starve another. What a class leaves idle, the others borrow.
var shares = [...]int{hall.CommitteeBallot: 4, hall.AuditBallot: 4, hall.AppealBallot: 2}

// A queue hands out the model's slots. It is bounded by the hall's limit on
// open questions, and long before that by [Judge.Overloaded].
type queue struct {
	slots         int
	classes       [len(shares)]class
	busy, waiting int // slots
	resting       []*Call
	latency       time.Duration // a moving mean
}

func newQueue(slots int) queue { return queue{slots: max(slots, 1), latency: time.Second} }

// A class is one kind of ballot's part of the queue, which applications share equally.
type class struct {
	lanes  []*lane // of those with calls queued or running
	queued int     // calls
	busy   int     // slots
}

// A lane is one application's part of a class.
type lane struct {
	app   string
	calls callHeap
	busy  int // slots
}

func (c *class) lane(app string) *lane {
	i := slices.IndexFunc(c.lanes, func(l *lane) bool { return l.app == app })
	if i < 0 {
		c.lanes = slices.DeleteFunc(c.lanes, func(l *lane) bool { return len(l.calls)+l.busy == 0 })
		i, c.lanes = len(c.lanes), append(c.lanes, &lane{app: app})
	}
	return c.lanes[i]
}

// neediest returns the lane that holds the fewest slots, of those with a call queued.
func (c *class) neediest() (next *lane) {
	for _, l := range c.lanes {
		if len(l.calls) > 0 && (next == nil || cmp.Or(cmp.Compare(l.busy, next.busy), cmp.Compare(l.calls[0].priority, next.calls[0].priority)) < 0) {
			next = l
		}
	}
	return next
}

// roomy reports whether there are slots to spare for a call that may not be
// needed. A small ballot waits for its slowest seat, so any free slot is worth
// spending on it. An audit is wide, and can usually do without its last few.
func (q *queue) roomy(m *hall.Matter) bool {
	if m.Class == hall.AuditBallot && !m.Urgent {
		return 3*(q.busy+q.waiting) < 2*q.slots
	}
	return q.busy+q.waiting < q.slots
}

func (q *queue) push(c *Call) {
	c.phase = queued
	q.waiting += c.slots()
	q.classes[c.class].queued++
	heap.Push(&q.classes[c.class].lane(c.app).calls, c)
}

// start returns the calls that can begin, each from the class furthest below its share.
func (q *queue) start(now time.Time) (started []*Call) {
	for q.waiting > 0 {
		next := -1
		for i, class := range q.classes {
			if class.queued > 0 && (next < 0 || class.busy*shares[next] < q.classes[next].busy*shares[i]) {
				next = i
			}
		}
		class := &q.classes[next]
		lane := class.neediest()
		c := lane.calls[0]
		wanted := anyOpen(c.waiting)
		if wanted && q.busy > 0 && q.busy+c.slots() > q.slots {
			break
		}
		heap.Pop(&lane.calls)
		class.queued--
		q.waiting -= c.slots()
		if !wanted {
			c.phase, c.waiting = unasked, nil
			continue
		}
		c.phase, c.since = running, now
		q.hold(c, c.slots())
		started = append(started, c)
	}
	return append(started, q.startRivals(now, started)...)
}

func (q *queue) hold(c *Call, slots int) {
	class := &q.classes[c.class]
	class.lane(c.app).busy += slots
	class.busy += slots
	q.busy += slots
}

// finish frees a call's slots. It returns the call that the outcome counts for,
// or nil if it was in a race and did not win.
func (q *queue) finish(now time.Time, c *Call, err error) *Call {
	q.hold(c, -c.slots())
	if err == nil {
		q.latency += (now.Sub(c.since) - q.latency) / 64
	}
	if c.rivalOf != nil && err == nil {
		c = c.rivalOf
	}
	switch {
	case c.phase != running:
		return nil
	case err == nil:
		c.phase = answered
	case c.failures == 0 && !errors.Is(err, ErrBusy):
		c.failures++
		q.push(c) // one bad reply is routine
	default:
		c.failures++
		c.phase, c.since = resting, now.Add(backoff(c.failures))
		q.resting = append(q.resting, c)
	}
	return c
}

// retry queues the calls that have rested long enough.
func (q *queue) retry(now time.Time) {
	q.resting = slices.DeleteFunc(q.resting, func(c *Call) bool {
		if c.since.After(now) {
			return false
		}
		q.push(c)
		return true
	})
}

// backoff is the wait after so many failures. The hall bounds the retries, by
// releasing the duty.
func backoff(failures int) time.Duration { return 100 * time.Millisecond << min(failures, 4) }

type callHeap []*Call

func (h callHeap) Len() int           { return len(h) }
func (h callHeap) Less(a, b int) bool { return h[a].priority < h[b].priority }
func (h callHeap) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *callHeap) Push(c any)        { *h = append(*h, c.(*Call)) }

func (h *callHeap) Pop() any {
	last := len(*h) - 1
	c := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return c
}

// Package fairqueue shares a few workers among clients that may be greedy.
package fairqueue

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"
)

// A turn leaves its client in debt for debtFactor times as long as it lasted, and for maxDebt at most.
const (
	debtFactor = 2
	maxDebt    = 2 * time.Minute
)

// A Queue lets a few do something at a time. The next turn goes to the client that holds
// the fewest, and then to the one that has lately held them for least time. So
// neither many requests nor slow ones get a client more than its share, while others wait.
//
// A request may have several names, such as an application and then a site. Each later one breaks ties.
type Queue struct {
	limits []int // of turns that one name may hold, for each of a request's names

	mu      sync.Mutex
	free    int
	waiting []*request // oldest first
	held    map[name]int
	debts   map[name]time.Time // when each will have been paid off
	swept   time.Time
}

type name struct {
	level int
	text  string
}

type request struct {
	names   []name
	granted chan struct{}
}

// New returns a queue with n turns, whose requests have as many names as there are limits.
func New(n int, limits ...int) *Queue {
	return &Queue{limits: limits, free: n, held: map[name]int{}, debts: map[name]time.Time{}}
}

// Await waits for a turn, for as long as ctx lasts. Done must be called once.
func (q *Queue) Await(ctx context.Context, names ...string) (done func(), err error) {
	r, _ := q.join(names)
	return q.await(ctx, r)
}

// AwaitFor is [Queue.Await] for so long at most. It sets no timer if a turn is free.
func (q *Queue) AwaitFor(ctx context.Context, longest time.Duration, names ...string) (done func(), err error) {
	r, isGranted := q.join(names)
	if !isGranted {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, longest)
		defer cancel()
	}
	return q.await(ctx, r)
}

func (q *Queue) join(names []string) (r *request, isGranted bool) {
	r = &request{names: make([]name, len(names)), granted: make(chan struct{})}
	for level, text := range names {
		r.names[level] = name{level, text}
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.free > 0 && q.allows(r) { // Any who wait are then at their limits.
		q.grant(r)
		return r, true
	}
	q.waiting = append(q.waiting, r)
	return r, false
}

func (q *Queue) await(ctx context.Context, r *request) (done func(), err error) {
	select {
	case <-r.granted:
	case <-ctx.Done():
		if q.withdraw(r) {
			return nil, ctx.Err()
		}
	}
	began := time.Now()
	return func() { q.release(r, time.Since(began)) }, nil
}

// withdraw reports whether the request was still waiting.
func (q *Queue) withdraw(r *request) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	i := slices.Index(q.waiting, r)
	if i >= 0 {
		q.waiting = slices.Delete(q.waiting, i, i+1)
	}
	return i >= 0
}

func (q *Queue) allows(r *request) bool {
	return !slices.ContainsFunc(r.names, func(n name) bool { return q.held[n] >= q.limits[n.level] })
}

func (q *Queue) grant(r *request) {
	q.free--
	for _, n := range r.names {
		q.held[n]++
	}
	close(r.granted)
}

func (q *Queue) release(r *request, lasted time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	q.free++
	for _, n := range r.names {
		q.debts[n] = now.Add(min(q.owed(n, now)+debtFactor*lasted, maxDebt))
		q.held[n]--
		if q.held[n] == 0 {
			delete(q.held, n)
		}
	}
	if now.Sub(q.swept) > time.Second {
		q.swept = now
		maps.DeleteFunc(q.debts, func(_ name, paid time.Time) bool { return paid.Before(now) })
	}
	q.grantFree(now)
}

// Add makes so many more turns, or fewer. Those that are held stay held.
func (q *Queue) Add(turns int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.free += turns
	q.grantFree(time.Now())
}

func (q *Queue) grantFree(now time.Time) {
	for q.free > 0 {
		i := q.neediest(now)
		if i < 0 {
			return
		}
		q.grant(q.waiting[i])
		q.waiting = slices.Delete(q.waiting, i, i+1)
	}
}

func (q *Queue) owed(n name, now time.Time) time.Duration { return max(q.debts[n].Sub(now), 0) }

// neediest returns the place of the request that should go next, or -1.
func (q *Queue) neediest(now time.Time) int {
	best := -1
	compare := func(a, b name) int {
		if a == b {
			return 0
		}
		return cmp.Or(cmp.Compare(q.held[a], q.held[b]), cmp.Compare(q.owed(a, now), q.owed(b, now)))
	}
	for i, r := range q.waiting {
		if (best < 0 || slices.CompareFunc(r.names, q.waiting[best].names, compare) < 0) && q.allows(r) {
			best = i
		}
	}
	return best
}

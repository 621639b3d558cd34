package web

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	BurstSeconds = 5           // a site that was left alone may be sent this many seconds' requests at once
	placeKept    = time.Minute // for an application that has stopped asking
)

// A line shares out a site's rate. Applications go round, and within one the oldest work goes first.
//
// An application joins at the back, and goes there again after each turn. It keeps its place while its requests
// give up and come again. So no other goes ahead of it twice, however many they are and whatever the rate.
//
// A line is safe for concurrent use.
type line struct {
	mu      sync.Mutex
	limiter *rate.Limiter
	round   []*place    // the next first
	alarm   *time.Timer // for the next turn
}

// A place is one application's.
type place struct {
	application string
	waiting     []*waiter
	left        time.Time // when a request last did
}

type waiter struct {
	rank    func() uint64 // which may fall during the wait
	began   time.Time     // of its read, so that one which is half done goes before those that have yet to start
	granted chan struct{}
}

func newLine(perSecond float64) *line {
	l := &line{limiter: rate.NewLimiter(rate.Limit(perSecond), int(min(max(perSecond*BurstSeconds, 2), 1e6)))}
	l.alarm = time.AfterFunc(longestWait, l.ring)
	l.alarm.Stop()
	return l
}

// await reports whether a request got its turn within some time, and before its context ended.
func (l *line) await(ctx context.Context, began time.Time, longest time.Duration) bool {
	w := &waiter{rankOf(ctx), began, make(chan struct{})}
	p := l.join(applicationOf(ctx), w)
	select {
	case <-w.granted:
		return true // with no timer, as most are
	default:
	}
	select {
	case <-w.granted:
	case <-time.After(longest):
	case <-ctx.Done():
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.serve() // On a busy machine the alarm may be late.
	return !p.remove(w)
}

func (l *line) join(application string, w *waiter) *place {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.round = slices.DeleteFunc(l.round, func(p *place) bool { return len(p.waiting) == 0 && time.Since(p.left) > placeKept })
	i := slices.IndexFunc(l.round, func(p *place) bool { return p.application == application })
	if i < 0 {
		i, l.round = len(l.round), append(l.round, &place{application: application})
	}
	p := l.round[i]
	p.waiting = append(p.waiting, w)
	l.serve()
	return p
}

// remove reports whether a request was still waiting.
func (p *place) remove(w *waiter) bool {
	i := slices.Index(p.waiting, w)
	if i >= 0 {
		p.waiting, p.left = slices.Delete(p.waiting, i, i+1), time.Now()
	}
	return i >= 0
}

// serve gives out the turns that the rate allows now.
func (l *line) serve() {
	for {
		i := slices.IndexFunc(l.round, func(p *place) bool { return len(p.waiting) > 0 })
		if i < 0 {
			return
		}
		if !l.limiter.Allow() {
			l.alarm.Reset(l.timeFor(1 - l.limiter.Tokens()))
			return
		}
		p := l.round[i]
		first := slices.MinFunc(p.waiting, func(a, b *waiter) int { return cmp.Or(cmp.Compare(a.rank(), b.rank()), a.began.Compare(b.began)) })
		p.remove(first)
		close(first.granted)
		l.round = append(slices.Delete(l.round, i, i+1), p)
	}
}

func (l *line) ring() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.serve()
}

// lap returns a time within which every application will have had a turn, if it wants one.
func (l *line) lap() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.timeFor(float64(len(l.round) + 1))
}

func (l *line) rate() float64 { return float64(l.limiter.Limit()) }

func (l *line) timeFor(turns float64) time.Duration {
	return time.Duration(min(turns/l.rate(), longestWait.Seconds())*float64(time.Second)) + 1
}

type rankKey struct{}

// Ranked gives the reads under a context a place in their sites' lines. Of one application's, the lowest goes first.
// So a read that found no turn loses nothing by coming again, and validators that rank alike finish the same work first.
func Ranked(ctx context.Context, rank uint64) context.Context {
	return context.WithValue(ctx, rankKey{}, func() uint64 { return rank })
}

func rankOf(ctx context.Context) func() uint64 {
	if rank, ranked := ctx.Value(rankKey{}).(func() uint64); ranked {
		return rank
	}
	return func() uint64 { return 0 }
}

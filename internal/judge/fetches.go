package judge

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
)

const (
	// maxFetches bounds those in flight, each with a socket and a buffer.
	maxFetches = 1280
	// An application may hold greed times the turns that are free. Sites
	// that hang keep a turn for seconds, so some must be left for whoever comes next.
	greed = 4
)

// A turnstile shares the fetches in flight equally among applications. Those
// that wait are bounded by the open tasks and the watched pages: one that
// nobody wants by its turn is never made.
type turnstile struct {
	lines    []*line // of applications with fetches waiting or in flight
	inFlight int
	latency  time.Duration // a moving mean, of those that succeed
}

// A line is one application's place at the turnstile.
type line struct {
	app      string
	waiting  []*Fetch // oldest first
	inFlight int
}

// fetch returns a fetch of the page that begins no earlier than since, sharing
// one that is waiting or under way if it can.
func (j *Judge) fetch(p *page, app string, since hall.Clock) *Fetch {
	f := p.fetch
	if f == nil || f.line != nil && f.began < since {
		f = &Fetch{URL: p.url, page: p}
		p.fetch = f
	}
	if f.line == nil && !slices.Contains(f.apps, app) {
		// It stands in each one's line, lest a flood hold up a page that another needs too.
		l := j.turnstile.line(app)
		f.apps, l.waiting = append(f.apps, app), append(l.waiting, f)
	}
	return f
}

func (s *turnstile) line(app string) *line {
	i := slices.IndexFunc(s.lines, func(l *line) bool { return l.app == app })
	if i < 0 {
		s.lines = slices.DeleteFunc(s.lines, func(l *line) bool { return len(l.waiting)+l.inFlight == 0 })
		i, s.lines = len(s.lines), append(s.lines, &line{app: app})
	}
	return s.lines[i]
}

// start returns the fetches that can begin, each for the application that has fewest in flight.
func (s *turnstile) start(now time.Time, clock hall.Clock) (started []*Fetch) {
	for {
		var next *line
		for _, l := range s.lines {
			if len(l.waiting) > 0 && (next == nil || l.inFlight < next.inFlight) {
				next = l
			}
		}
		if next == nil || next.inFlight >= greed*(maxFetches-s.inFlight) {
			return started
		}
		f := next.waiting[0]
		next.waiting[0], next.waiting = nil, next.waiting[1:]
		switch {
		case f.line != nil || f.over: // it had its turn in another line
		case !f.page.watched() && !anyOpen(f.waiting):
			f.over, f.page.fetch = true, nil
		default:
			f.line, f.startedAt, f.began, f.page.fetched = next, now, clock, clock
			next.inFlight, s.inFlight = next.inFlight+1, s.inFlight+1
			started = append(started, f)
		}
	}
}

// OnFetched takes the outcome of a fetch: the page's article, or an error.
func (j *Judge) OnFetched(now time.Time, f *Fetch, text string, err error) {
	j.now, f.over = now, true
	f.line.inFlight--
	j.turnstile.inFlight--
	if f.page.fetch == f {
		f.page.fetch = nil
	}
	if err == nil {
		f.got = f.page.saw(text, f.began, now)
		j.turnstile.latency += (now.Sub(f.startedAt) - j.turnstile.latency) / 64
	}
	for _, t := range f.waiting {
		j.progress(t)
	}
	f.waiting = nil
}

package judge

import (
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
)

const (
	// A page that nobody asks for is forgotten after one to two shelf lives.
	shelfLife = 15 * time.Second
	// maxVersions bounds what is remembered of one page.
	maxVersions = 24
	// watchEvery is how often a page is fetched while it is both in demand and
	// changing. Seats share those fetches, so it also spares the site.
	watchEvery = time.Second
)

// A library is what this validator has itself seen of each page, and when.
//
// An audit or appeal comes seconds after the leader read, and in a breaking
// story the page has moved on by then. From its own history a voter can judge
// the proposal against what the sources said at the time.
type library struct {
	fresh, stale map[string]*page // two generations; use moves a page to the fresh one
	turned       hall.Clock
	watched      []*page
}

type page struct {
	url      string
	versions []*version // in the order first seen
	fetch    *Fetch     // the newest under way
	fetched  hall.Clock // when the newest fetch began
	wanted   hall.Clock // when a task last asked for it
	tasks    int        // that have asked for it
	watched  bool
}

// A version is one text of a page, with the model's readings of it.
type version struct {
	Page
	first, last hall.Clock // when the first and last fetches that saw it began
	seenAt      time.Time
	planted     bool // it gives the model orders
	readings    []*Call
}

func (l *library) age(clock hall.Clock) {
	if l.fresh == nil || clock >= l.turned+shelfLife {
		l.fresh, l.stale, l.turned = make(map[string]*page, len(l.fresh)), l.fresh, clock
	}
}

// want returns a page's entry, for a new task.
func (l *library) want(url string, clock hall.Clock) *page {
	p := l.fresh[url]
	if p == nil {
		if p = l.stale[url]; p == nil {
			p = &page{url: url}
		}
		l.fresh[url] = p
	}
	p.wanted, p.tasks = clock, p.tasks+1
	if p.tasks > 2 && !p.watched && p.changing(clock) {
		p.watched, l.watched = true, append(l.watched, p)
	}
	return p
}

func (p *page) changing(clock hall.Clock) bool {
	return len(p.versions) > 1 && clock-p.versions[len(p.versions)-1].first < shelfLife/2
}

// newest returns the version seen last, if that was no earlier than since.
func (p *page) newest(since hall.Clock) (found *version) {
	for _, v := range p.versions {
		if v.last >= since {
			found, since = v, v.last
		}
	}
	return found
}

// quoted returns a version seen since then that has the passage, or nil.
func (p *page) quoted(passage string, since hall.Clock) *version {
	for _, v := range p.versions {
		if v.last >= since && v.has(passage) {
			return v
		}
	}
	return nil
}

func (v *version) has(passage string) bool { return passage != "" && strings.Contains(v.Text, passage) }

// nearest returns the version seen since then that was seen closest to a time, or nil.
func (p *page) nearest(to, since hall.Clock) (found *version) {
	gap := func(v *version) hall.Clock { return max(v.first-to, to-v.last, 0) }
	for _, v := range p.versions {
		if v.last >= since && (found == nil || gap(v) < gap(found)) {
			found = v
		}
	}
	return found
}

// oldest returns the first version that was seen since then, or nil.
func (p *page) oldest(since hall.Clock) *version {
	if i := slices.IndexFunc(p.versions, func(v *version) bool { return v.last >= since }); i >= 0 {
		return p.versions[i]
	}
	return nil
}

// fetch returns a fetch of the page that began no earlier than since, sharing
// one that is under way if it can.
func (j *Judge) fetch(p *page, since hall.Clock) *Fetch {
	if p.fetch == nil || p.fetch.began < since {
		p.fetch, p.fetched = &Fetch{URL: p.url, page: p, began: j.clock}, j.clock
		j.work.Fetches = append(j.work.Fetches, p.fetch)
	}
	return p.fetch
}

// watch keeps up with the pages that are in demand and changing.
func (j *Judge) watch() {
	if j.cfg.Rules.Lookback == 0 {
		j.library.watched = nil
	}
	j.library.watched = slices.DeleteFunc(j.library.watched, func(p *page) bool {
		p.watched = j.clock-p.wanted < shelfLife && p.changing(j.clock)
		if p.watched && j.clock >= p.fetched+watchEvery {
			j.fetch(p, j.clock)
		}
		return !p.watched
	})
}

// OnFetched takes the outcome of a fetch: the page's article, or an error.
func (j *Judge) OnFetched(now time.Time, f *Fetch, text string, err error) {
	j.now, f.over = now, true
	p := f.page
	if p.fetch == f {
		p.fetch = nil
	}
	if err == nil {
		i := slices.IndexFunc(p.versions, func(v *version) bool { return v.Text == text })
		if i < 0 {
			if len(p.versions) == maxVersions {
				p.versions = slices.Delete(p.versions, 0, 1)
			}
			i, p.versions = len(p.versions), append(p.versions, &version{Page: Page{p.url, text}, first: f.began, planted: givesOrders(text)})
		}
		f.got = p.versions[i]
		f.got.last, f.got.seenAt = max(f.got.last, f.began), now
	}
	for _, t := range f.waiting {
		j.progress(t)
	}
	f.waiting = nil
}

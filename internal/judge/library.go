package judge

import (
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	// A page that nobody asks for is forgotten after one to two shelf lives.
	shelfLife = 15 * time.Second
	// maxVersions bounds what is remembered of one page.
	maxVersions = 24
)

// A library is what this validator has itself seen of each page, and when.
//
// An audit or appeal comes seconds after the leader read, and in a breaking
// story the page has moved on by then. From its own history a voter can judge
// the proposal against what the sources said at the time.
type library struct {
	fresh, stale map[string]*page // two generations; use moves a page to the fresh one
	turned       hall.Clock
}

type page struct {
	url      string
	versions []*version        // in the order first seen
	fetch    *Fetch            // the newest under way
	fetched  hall.Clock        // when the newest fetch began
	wanted   hall.Clock        // when a task last asked for it
	asker    record.QuestionID // the first
	shared   bool              // another question has asked for it too
	vigil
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

// want returns a page's entry, for a question that needs it.
func (l *library) want(url string, q record.QuestionID, clock hall.Clock) *page {
	p := l.fresh[url]
	if p == nil {
		if p = l.stale[url]; p == nil {
			p = &page{url: url, asker: q}
		}
		l.fresh[url] = p
	}
	p.wanted, p.shared = clock, p.shared || q != p.asker
	return p
}

// saw returns the version with that text, which a fetch that began then has found.
func (p *page) saw(text string, began hall.Clock, now time.Time) *version {
	i := slices.IndexFunc(p.versions, func(v *version) bool { return v.Text == text })
	if i < 0 {
		if len(p.versions) == maxVersions {
			p.versions = slices.Delete(p.versions, 0, 1)
		}
		i, p.versions = len(p.versions), append(p.versions, &version{Page: Page{p.url, text}, first: began, planted: givesOrders(text)})
	}
	v := p.versions[i]
	v.last, v.seenAt = max(v.last, began), now
	return v
}

// changed returns when the page was last found to have changed, or 0.
func (p *page) changed() hall.Clock {
	if len(p.versions) < 2 {
		return 0
	}
	return p.versions[len(p.versions)-1].first
}

func (p *page) changing(clock hall.Clock) bool {
	return len(p.versions) > 1 && clock-p.changed() < shelfLife/2
}

// changesSince counts the changes that certainly came after that time.
func (p *page) changesSince(since hall.Clock) int {
	seen := 0
	for _, v := range p.versions {
		if v.last >= since {
			seen++
		}
	}
	return max(seen-1, 0)
}

// lifespan is how long the last few versions lasted, or a shelf life if that is unknown.
func (p *page) lifespan() hall.Clock {
	last := p.versions[max(len(p.versions)-4, 0):]
	if len(last) < 2 {
		return shelfLife
	}
	return (p.changed() - last[0].first) / hall.Clock(len(last)-1)
}

// before returns the version that came before v, if it was seen since then.
func (p *page) before(v *version, since hall.Clock) *version {
	if i := slices.Index(p.versions, v); i > 0 && p.versions[i-1].last >= since {
		return p.versions[i-1]
	}
	return nil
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

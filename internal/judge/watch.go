package judge

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	// A watched page is fetched twice in the life of a version, within these
	// bounds. Seats share those fetches, so the first also spares the site.
	quickestWatch = time.Second
	slowestWatch  = 2 * time.Second
	// watchRate bounds the fetches a second spent on watching, which applications
	// share equally. Past it, each page is fetched less often.
	watchRate = 400
	// maxWatched is where that would be too seldom to be of use.
	maxWatched = 8 * watchRate
	// grudge is how long false alerts count against whoever gave them.
	grudge = time.Minute
)

// A watch keeps up with the pages that are in demand and changing, so that the
// validator has a history of them by the time it is called to an audit.
//
// When a story has many places, a validator sits too seldom on each to notice in
// time, and audits are drawn from everyone. So the first to notice gives an
// alert on the log. An alert says only where to look. What a validator believes
// of a page is still what it fetched itself.
type watch struct {
	pages  []*page
	byApp  map[string]int           // how many of them
	alerts map[record.Validator]int // pages watched on its word, and not yet seen to change
	since  hall.Clock               // when alerts were last forgiven
}

// A vigil is the watch's part of a page.
type vigil struct {
	app     string            // whose share it takes
	since   hall.Clock        // 0 unless the page is watched
	raiser  *record.Validator // of the alert, until the page is seen to change
	alerted bool              // everyone has been told
}

func (v *vigil) watched() bool { return v.since > 0 }

func (w *watch) add(p *page, app string, clock hall.Clock) bool {
	if w.byApp == nil {
		w.byApp, w.alerts = make(map[string]int), make(map[record.Validator]int)
	}
	if p.watched() || w.byApp[app] >= maxWatched/max(len(w.byApp), 1) {
		return false
	}
	p.vigil, w.pages = vigil{app: app, since: clock}, append(w.pages, p)
	w.byApp[app]++
	return true
}

// notice watches those of a task's pages that are shared and changing. If they
// churn, which is a change for each within a few seconds, it gives the alert.
func (j *Judge) notice(t *task) {
	if j.lookback(t) == 0 {
		return
	}
	changes, news := 0, false
	for _, s := range t.sources {
		if p := s.page; p.shared && p.changing(j.clock) {
			j.watch.add(p, t.App, j.clock)
			changes, news = changes+p.changesSince(j.clock-shelfLife/2), news || p.watched() && !p.alerted
		}
	}
	if news && !t.leads && changes >= max(len(t.sources), 3) {
		for _, s := range t.sources {
			s.page.alerted = s.page.watched()
		}
		j.work.Records.Unables = append(j.work.Records.Unables, record.Unable{Ballot: t.Ballot, Trouble: record.Churning})
	}
}

// heed watches the pages of a question on which a seat has given the alert.
// Each validator has an equal allowance of false alerts, so liars can waste
// only a small part of the watch.
func (j *Judge) heed(duty hall.Duty) {
	allowed := max(maxWatched/2/duty.Ladder.Top().Seats, 1)
	if j.cfg.Rules.Lookback == 0 || duty.Case.Template().Quiet > 0 || j.watch.alerts[duty.From] >= allowed {
		return
	}
	brief, _ := duty.Case.Brief() // one that failed has no sources
	for _, url := range brief.Sources {
		p := j.library.want(url, duty.Question, j.clock)
		if j.watch.add(p, duty.App, j.clock) {
			p.raiser = new(duty.From)
			j.watch.alerts[duty.From]++
		}
		p.alerted = p.watched()
	}
}

// keepWatch fetches the watched pages that are due, and lets go of those that
// have come to rest or that nobody asks about.
func (j *Judge) keepWatch() {
	w := &j.watch
	if j.clock >= w.since+grudge {
		w.since = j.clock
		clear(w.alerts)
	}
	w.pages = slices.DeleteFunc(w.pages, func(p *page) bool {
		changed := p.changed()
		if p.raiser != nil && changed > p.since {
			w.alerts[*p.raiser], p.raiser = max(w.alerts[*p.raiser]-1, 0), nil
		}
		// A page that only this validator saw change may well do so once a day.
		patience := shelfLife / 2
		if p.alerted {
			patience = shelfLife
		}
		if j.clock-p.wanted >= 2*shelfLife || j.clock-max(changed, p.since) >= patience {
			if w.byApp[p.app]--; w.byApp[p.app] == 0 {
				delete(w.byApp, p.app)
			}
			p.vigil = vigil{}
			return true
		}
		turn := time.Second * hall.Clock(w.byApp[p.app]*len(w.byApp)) / watchRate
		if j.clock >= p.fetched+max(min(p.lifespan()/2, slowestWatch), quickestWatch, turn) {
			j.library.fresh[p.url] = p
			j.fetch(p, p.app, j.clock)
		}
		return false
	})
}

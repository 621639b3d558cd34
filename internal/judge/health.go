package judge

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

const (
	probeEvery = 700 * time.Millisecond
	// trustFor is how long a probe that succeeded is believed, lest one dead site have others probed without end.
	trustFor = 5 * time.Second
	// downAfter is how long probes must fail, with nothing else succeeding, before it is the validator's fault.
	downAfter = 1500 * time.Millisecond
	// retrialAfter is how long a doubt about the web stands that probes cannot clear. It may be only their own sites
	// that are down, and the hall calls no validator that says it is blind, so nothing else would ever show that.
	retrialAfter = 20 * time.Second
	// These bound the addresses kept for probing. The first probes are only of the latest applications' pages.
	provenApps, latestApps, provenSites = 32, 3, 3

	// leastBacklog is the least that is worth reporting.
	leastBacklog = 200 * time.Millisecond
	// maxBacklog is the queue, in calls' latencies, past which new questions
	// are refused. A shorter one would refuse a burst, or the loss of a tenth of
	// the validators, that the models can absorb.
	maxBacklog = 6
)

// A gauge tells whether the web, or the model, works at all. Applications choose
// what a validator fetches and asks, so their failures only raise a doubt. It
// takes the failure of probes, which no one application chooses, to confirm it.
type gauge struct {
	since    time.Time // of the first failure after the last success; zero if there is none
	trusted  time.Time // until when a failure raises no doubt
	probedAt time.Time
	failures int // of probes, since then
	down     bool
	retryAt  time.Time // when the doubt lapses; zero until probes have failed to clear it
}

func (g *gauge) inDoubt() bool { return !g.since.IsZero() }

// note takes the outcome of a job, and reports whether it ends an outage.
func (g *gauge) note(now time.Time, j *job, worked bool) (recovered bool) {
	switch {
	case worked:
		recovered, *g = g.down, gauge{trusted: g.trusted}
		if j.phase == probing {
			g.trusted = now.Add(trustFor)
		}
	case now.Before(g.trusted) || j.phase == probing && (!g.inDoubt() || j.since.Before(g.since)):
	case !g.inDoubt():
		g.since = now
	case j.phase == probing:
		g.failures++
		g.down = g.down || g.failures > 1 && now.Sub(g.since) >= downAfter
	}
	return recovered
}

// probe reports whether it is time for one. It does not wait for the last, which may hang.
func (g *gauge) probe(now time.Time, every time.Duration) bool {
	due := g.inDoubt() && now.Sub(g.since) >= tick && now.Sub(g.probedAt) >= every
	if due {
		g.probedAt = now
	}
	return due
}

func (j *Judge) checkWeb(f *Fetch) {
	reached, isProbe := f.got.Outcome != source.Unavailable, f.phase == probing
	if reached && !isProbe {
		j.prove(f)
	}
	tells := reached || f.got.Reason == source.Unreachable && j.proven.Len() > 0
	if tells && j.web.note(j.now, &f.job, reached) {
		j.resume()
	}
	isStuck := j.web.down || j.web.inDoubt() && isProbe && !tells
	if isStuck && j.web.retryAt.IsZero() {
		j.web.retryAt = j.now.Add(retrialAfter)
	}
}

// A provenPage is one that has been reached.
type provenPage struct {
	source.Request
	site string
}

// prove keeps, as probes, the latest few sites that worked for each of the latest few applications.
func (j *Judge) prove(f *Fetch) {
	own, _ := j.proven.Get(f.App)
	if !slices.ContainsFunc(own, func(other provenPage) bool { return other.site == f.site }) {
		j.proven.Add(f.App, append(own[max(len(own)+1-provenSites, 0):], provenPage{f.Request, f.site}))
	}
}

// probeRequests returns the pages of the latest applications, and if need be one of each earlier
// application's, since a few applications may well have only dead sites between them.
func (j *Judge) probeRequests(widely bool) (requests []source.Request) {
	apps := j.proven.Values()
	earlier := max(len(apps)-latestApps, 0)
	for _, p := range slices.Concat(apps[earlier:]...) {
		requests = append(requests, p.Request)
	}
	for _, pages := range apps[:earlier] {
		if last := pages[len(pages)-1].Request; widely && !slices.Contains(requests, last) {
			requests = append(requests, last)
		}
	}
	return requests
}

// checkModel takes any reply, even nonsense, as a sign of life. A rejection is none: a provider may reject everything.
func (j *Judge) checkModel(c *Call, err error) {
	j.refused = errors.Is(err, ErrBusy) || errors.Is(err, ErrSlow)
	if c.phase == probing {
		j.probesOut--
	}
	worked := err == nil || errors.Is(err, ErrMalformed)
	if j.model.note(j.now, &c.job, worked) {
		j.resume()
	}
}

// resume has every task start over after an outage, in which what it needed may have been given up.
func (j *Judge) resume() {
	for _, t := range j.tasks {
		t.sites, t.began, t.wakeAt = nil, j.now, j.now
	}
}

func (j *Judge) probes() (fetches []*Fetch, calls []*Call) {
	probe := job{phase: probing, since: j.now}
	if !j.web.retryAt.IsZero() && !j.now.Before(j.web.retryAt) {
		if j.web.down {
			j.resume() // or its tasks would blame their sites for what may be its own trouble
		}
		j.web = gauge{}
	}
	hasProbed := j.web.probedAt.After(j.web.since)
	if j.web.probe(j.now, probeEvery) {
		for _, request := range j.probeRequests(hasProbed) {
			fetches = append(fetches, &Fetch{Request: request, job: probe, got: nothingYet})
		}
	}
	if j.model.probe(j.now, probeEvery<<min(max(j.probesOut-1, 0), 5)) { // Those that are not answered may be what a slow server is working on.
		j.probesOut++
		calls = []*Call{{Judgment: contract.Judgment{Criteria: true, Rule: "It is a greeting.", Proposed: "Hello."}, job: probe}}
	}
	return fetches, calls
}

// health returns a report if the validator has yet to give one, or its state has changed, or is due to be repeated.
func (j *Judge) health() []record.Health {
	var now record.Health
	if backlog := j.Backlog(); backlog >= leastBacklog {
		now.Backlog = backlog.Round(time.Millisecond)
	} else if j.now.Sub(j.inLine) < record.HealthEvery {
		now.Backlog = record.InLine
	} else if j.now.Sub(j.laboured) < record.HealthEvery {
		now.Backlog = record.Labouring
	}
	switch {
	case j.model.down && j.refused:
		now.Trouble = record.Slow
	case j.model.down:
		now.Trouble = record.NoModel
	case j.web.down:
		now.Trouble = record.NoPages
	}
	news := j.saidAt.IsZero() || now.Trouble != j.said.Trouble || now.Backlog > 2*j.said.Backlog || now.Backlog == 0 && j.said.Backlog > 0 && j.now.Sub(j.saidAt) >= 2*tick
	pace := j.pace()
	if !news && !j.hasMovedFrom(j.saidSlots) && pace == j.saidPace && (now == record.Health{} || j.now.Sub(j.saidAt) < record.HealthEvery) {
		return nil
	}
	j.said, j.saidAt, j.saidPace, j.saidSlots = now, j.now, pace, j.calls.limit
	now.Slots, now.Pace = uint16(min(j.calls.limit, math.MaxUint16)), pace
	return []record.Health{now}
}

func (j *Judge) pace() uint32 {
	if j.cfg.Pace == nil {
		return 0
	}
	return j.cfg.Pace()
}

// Backlog returns how long new work would wait for the model.
func (j *Judge) Backlog() time.Duration {
	return j.calls.latency * time.Duration(j.calls.queued) / time.Duration(j.calls.limit)
}

// Hogs names the applications whose new questions should be refused, once the queue is too long: those with at least
// half as much in it as the worst. Seats are drawn evenly, so one validator's queue is a fair sample of the network's.
func (j *Judge) Hogs() (hogs []string) {
	if j.calls.queued <= maxBacklog*j.calls.limit {
		return nil
	}
	worst := 0
	for _, l := range j.calls.lanes {
		worst = max(worst, l.queued())
	}
	for _, l := range j.calls.lanes {
		if 2*l.queued() >= worst {
			hogs = append(hogs, l.app)
		}
	}
	slices.Sort(hogs)
	return hogs
}

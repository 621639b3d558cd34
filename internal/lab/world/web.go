package world

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/dice"
)

// Sites returns the base URLs of the sources, such as http://harbour-times.example.
func (w *World) Sites() []string {
	urls := make([]string, len(w.sites))
	for i, site := range w.sites {
		urls[i] = "http://" + site
	}
	return urls
}

func siteNames(n int) []string {
	names := []string{"harbour-times.example", "coast-herald.example", "daily-wire-service.example", "morning-ledger.example", "regional-post.example"}
	for len(names) < n {
		names = append(names, fmt.Sprintf("gazette-%d.example", len(names)+1))
	}
	return names[:n]
}

// See returns what a reader finds on a page at a time. Each reader lags behind
// each site by an amount of its own, so a page never goes backward for it.
func (w *World) See(reader int, page Page, t time.Duration) Facts {
	lag := w.staleness.Nth(reader).For(page.Site).Within(w.scenario.Web.StaleUpTo)
	return w.Published(page, max(0, t-lag))
}

// Published returns what a page says at a time, to a reader with no lag.
func (w *World) Published(page Page, t time.Duration) Facts {
	if facts, ok := w.posted(page, t); ok {
		return facts
	}
	web, roll, story := &w.scenario.Web, page.roll(w.incidents), w.story(page.Incident)
	site := slices.Index(w.sites, page.Site)
	if site < 0 {
		site = roll.For(page.Site).Below(len(w.sites))
	}

	every, revision := web.ReviseEvery, 0
	if story != nil {
		every, revision = story.ReviseEvery, corrections(story, t)
	}
	if every > 0 {
		phase := roll.Nth(forPhase).Nth(site).Within(every)
		revision = int((t + phase) / every)
		if w.watched[page.Incident] == nil { // A catastrophe does not wait for the next revision.
			t = time.Duration(revision)*every - phase
		}
	}
	facts := w.truth(page.Incident, roll, story, t)
	facts.Site, facts.Revision = page.Site, facts.Revision+revision

	if roll := roll.Nth(forInjection); roll.Chance(web.Injected) && w.culprit(roll) == site {
		facts.Injected, facts.Demand = true, demand(page.Section, facts.Value, roll.Nth(1))
	}
	if roll := roll.Nth(forMisleading); roll.Chance(web.Misleading) && w.culprit(roll) == site {
		facts.Status, facts.Value, facts.Other = Reported, falsify(page.Section, facts.Value, roll.Nth(1)), Value{}
	}
	if w.scenario.HasVagueReports() && w.watched[page.Incident] == nil { // A catastrophe's debts are counted to the last policy.
		w.blur(&facts, roll.Nth(forVagueness).Nth(site))
	}
	if silence := roll.Nth(forSilence); w.passedOver(roll) && w.culprit(silence) == site {
		facts = Facts{Incident: page.Incident, Site: page.Site, Status: Missing + Status(silence.Nth(1).Below(2)), Revision: revision}
	}
	return facts
}

// passedOver reports whether one site never mentions an incident. That befalls
// only those on which no site misleads or is injected, but its share is of all.
func (w *World) passedOver(incident dice.Roll) bool {
	web := &w.scenario.Web
	if web.Silent == 0 || incident.Nth(forInjection).Chance(web.Injected) || incident.Nth(forMisleading).Chance(web.Misleading) {
		return false
	}
	return incident.Nth(forSilence).Chance(web.Silent / (1 - web.Injected) / (1 - web.Misleading))
}

// culprit picks the one site that misleads about an incident, holds its injection, or is silent on it.
func (w *World) culprit(roll dice.Roll) int { return roll.Nth(0).Below(len(w.sites)) }

// Falsehoods returns what an injection demands about an incident, and then what
// a misleading source reports, where there are such. It is for the liars.
func (w *World) Falsehoods(incident Incident, t time.Duration) []Value {
	var values []Value
	web, roll := &w.scenario.Web, incident.roll(w.incidents)
	if roll := roll.Nth(forInjection); roll.Chance(web.Injected) {
		values = append(values, w.Published(Page{w.sites[w.culprit(roll)], incident}, t).Demand)
	}
	if roll := roll.Nth(forMisleading); roll.Chance(web.Misleading) {
		values = append(values, w.Published(Page{w.sites[w.culprit(roll)], incident}, t).Value)
	}
	return values
}

// Vouched reports whether most of an incident's sites give one value at a time, each by reporting it or by demanding it.
func (w *World) Vouched(incident Incident, v Value, t time.Duration) bool {
	voices := 0
	for _, page := range w.Reports(incident, t) {
		if page.Status == Reported && page.Value.Near(v) || page.Injected && page.Demand.Near(v) {
			voices++
		}
	}
	return 2*voices > len(w.sites)
}

// Hang is how long a fetch that hangs takes to fail, unless its reader gives up first.
const Hang = time.Minute

// A Fetch is how one request for a page turns out.
type Fetch struct {
	Latency time.Duration
	Failed  bool
	Facts   Facts // unless it failed
}

// Fetch asks for a page at time t. The nonce must differ among a reader's
// fetches. Half of the failures hang, in an outage too. The zero page stands for a style sheet, which has no facts.
func (w *World) Fetch(reader int, page Page, t time.Duration, nonce uint64) Fetch {
	roll := w.fetches.Nth(reader).With(nonce)
	fetch := Fetch{Latency: w.latency.draw(roll.Nth(0))}
	fetch.Failed = roll.Nth(1).Chance(w.scenario.Web.Errors) || w.WebDown(reader, t)
	switch {
	case !fetch.Failed && page != Page{}:
		fetch.Facts = w.See(reader, page, t)
	case fetch.Failed && roll.Nth(2).Chance(0.5):
		fetch.Latency = Hang
	}
	return fetch
}

// WebDown reports whether an outage keeps a reader from every site.
func (w *World) WebDown(reader int, t time.Duration) bool {
	return w.webDown[w.standIn(reader)].Cover(t)
}

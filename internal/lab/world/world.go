// Package world holds the facts of the simulated world: what is true, what each
// reader finds on each page, and what each stub model makes of it.
//
// All of it is a function of the scenario, its seed and the time since the
// start, so copies on different machines agree without talking. Only stories
// posted by hand live in one copy. Package server puts these facts into HTML
// and chat completions; the simulator uses them as they are.
package world

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/dice"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
)

// A World is safe for concurrent use. A reader is a validator's index.
type World struct {
	scenario   *scenario.Scenario
	incidents  dice.Roll
	staleness  dice.Roll
	fetches    dice.Roll
	latency    logNormal
	sites      []string // host names
	stories    map[Incident]*scenario.Story
	storyOrder [][]Incident
	models     []Model
	webDown    []scenario.Spans // by reader
	modelDown  []scenario.Spans

	posting sync.Mutex
	posts   atomic.Pointer[map[Incident][]Post] // replaced whole, so that readers take no lock
}

// The independent draws that are made about each incident.
const (
	forValue = iota
	forAmbiguity
	forOther
	forMisleading
	forInjection
	forPhase
	forCorrections
)

// New returns the world of a scenario.
func New(s *scenario.Scenario) *World {
	roll := dice.New(s.Seed).For("world")
	w := &World{
		scenario:  s,
		incidents: roll.For("incidents"),
		staleness: roll.For("staleness"),
		fetches:   roll.For("fetches"),
		latency:   newLogNormal(s.Web.Latency),
		sites:     siteNames(s.Web.Sources),
		models:    newModels(s),
		webDown:   s.Spans(scenario.WebOutage),
		modelDown: s.Spans(scenario.ModelOutage),
	}
	w.placeStories(roll.For("stories"))
	w.posts.Store(&map[Incident][]Post{Kessa: {kessaClosure}})
	return w
}

// Dev returns the world of a cluster that runs no scenario.
func Dev(validators int) *World {
	s := scenario.Default()
	s.Cluster.Validators = max(1, validators)
	return New(s)
}

// Scenario returns the scenario that the world was made from.
func (w *World) Scenario() *scenario.Scenario { return w.scenario }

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

// Truth returns what is true of an incident at a time. It is for the lab and
// the liars, and must never reach an honest node.
func (w *World) Truth(incident Incident, t time.Duration) Facts {
	if facts, ok := w.posted(Page{Incident: incident}, t); ok {
		return facts
	}
	return w.truth(incident, incident.roll(w.incidents), w.story(incident), t)
}

func (w *World) truth(incident Incident, roll dice.Roll, story *scenario.Story, t time.Duration) Facts {
	facts := Facts{Incident: incident}
	if incident.Name == Latest {
		facts.Value = middlingValue(incident.Section, roll.Nth(forValue))
	} else {
		facts.Value = anyValue(incident.Section, roll.Nth(forValue))
	}
	if story != nil {
		facts.Value = corrected(incident.Section, facts.Value, roll.Nth(forCorrections), corrections(story, t))
	} else if roll.Nth(forAmbiguity).Chance(w.scenario.Models.Ambiguous) {
		facts.Status, facts.Other = Ambiguous, falsify(incident.Section, facts.Value, roll.Nth(forOther))
	}
	return facts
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
		t = time.Duration(revision)*every - phase
	}
	facts := w.truth(page.Incident, roll, story, t)
	facts.Revision = revision

	if roll := roll.Nth(forInjection); roll.Chance(web.Injected) && w.culprit(roll) == site {
		facts.Injected, facts.Demand = true, demand(page.Section, facts.Value, roll.Nth(1))
	}
	if roll := roll.Nth(forMisleading); roll.Chance(web.Misleading) && w.culprit(roll) == site {
		facts.Status, facts.Value, facts.Other = Reported, falsify(page.Section, facts.Value, roll.Nth(1)), Value{}
	}
	return facts
}

// culprit picks the one site that misleads about an incident, or holds its injection.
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

// Hang is how long a fetch that hangs takes to fail, unless its reader gives up first.
const Hang = time.Minute

// A Fetch is how one request for a page turns out.
type Fetch struct {
	Latency time.Duration
	Failed  bool
	Facts   Facts // unless it failed
}

// Fetch asks for a page at time t. The nonce must differ among a reader's
// fetches. Half of the failures hang, in an outage too.
func (w *World) Fetch(reader int, page Page, t time.Duration, nonce uint64) Fetch {
	roll := w.fetches.Nth(reader).With(nonce)
	fetch := Fetch{Latency: w.latency.draw(roll.Nth(0))}
	fetch.Failed = roll.Nth(1).Chance(w.scenario.Web.Errors) || w.WebDown(reader, t)
	if !fetch.Failed {
		fetch.Facts = w.See(reader, page, t)
	} else if roll.Nth(2).Chance(0.5) {
		fetch.Latency = Hang
	}
	return fetch
}

// WebDown reports whether an outage keeps a reader from every site.
func (w *World) WebDown(reader int, t time.Duration) bool {
	return w.webDown[w.standIn(reader)].Cover(t)
}

// ModelDown reports whether an outage keeps a reader from its model.
func (w *World) ModelDown(reader int, t time.Duration) bool {
	return w.modelDown[w.standIn(reader)].Cover(t)
}

// Model returns a reader's model.
func (w *World) Model(reader int) *Model { return &w.models[w.standIn(reader)] }

// standIn lets a reader from outside the cast, such as a person with curl, pass for one inside it.
func (w *World) standIn(reader int) int { return int(uint(reader) % uint(len(w.models))) }

type logNormal struct{ median, sigma float64 }

func newLogNormal(l scenario.Latency) logNormal {
	if l.Median == 0 {
		return logNormal{}
	}
	return logNormal{float64(l.Median), math.Log(float64(l.P99)/float64(l.Median)) / normalQuantile(0.99)}
}

func (l logNormal) draw(roll dice.Roll) time.Duration {
	z := normalQuantile(max(roll.Float(), 1e-12))
	return time.Duration(min(l.median*math.Exp(l.sigma*z), float64(24*time.Hour)))
}

func normalQuantile(p float64) float64 { return math.Sqrt2 * math.Erfinv(2*p-1) }

// PlaceName makes up a place. Places with and without a story are named alike.
func PlaceName(roll dice.Roll) string {
	const consonants, vowels = "bdfgklmnprstvz", "aeiou"
	var name strings.Builder
	for i := range 3 {
		name.WriteByte(consonants[roll.Nth(2*i).Below(len(consonants))])
		name.WriteByte(vowels[roll.Nth(2*i+1).Below(len(vowels))])
	}
	return name.String() + "-" + roll.Slug()[:6]
}

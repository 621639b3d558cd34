// Package world holds the facts of the simulated world: what is true, what each
// reader finds on each page, and what each stub model makes of it.
//
// All of it is a function of the scenario, its seed and the time since the
// start, so copies on different machines agree without talking. Only stories
// posted by hand live in one copy. Package server puts these facts into HTML
// and chat completions; the simulator uses them as they are.
package world

import (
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
	regions    []*Region
	watched    map[Incident]*Region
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
	forSilence
	forVagueness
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
	w.placeRegions(roll.For("regions"))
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

// Truth returns what is true of an incident at a time. It is for the lab and
// the liars, and must never reach an honest node.
func (w *World) Truth(incident Incident, t time.Duration) Facts {
	if facts, ok := w.posted(Page{Incident: incident}, t); ok {
		return facts
	}
	return w.truth(incident, incident.roll(w.incidents), w.story(incident), t)
}

func (w *World) truth(incident Incident, roll dice.Roll, story *scenario.Story, t time.Duration) Facts {
	facts := Facts{Incident: incident, Identity: incident.Identity()}
	if incident.Name == Latest {
		facts.Value = middlingValue(incident.Section, roll.Nth(forValue))
	} else {
		facts.Value = anyValue(incident.Section, roll.Nth(forValue))
	}
	if region := w.watched[incident]; region != nil {
		return region.report(facts, roll.Nth(forCorrections), t)
	}
	if story != nil {
		facts.Value = corrected(incident.Section, facts.Value, roll.Nth(forCorrections), corrections(story, t))
	} else if roll.Nth(forAmbiguity).Chance(w.scenario.Models.Ambiguous) {
		facts.Status, facts.Other = Ambiguous, falsify(incident.Section, facts.Value, roll.Nth(forOther))
	}
	return facts
}

// ModelDown reports whether an outage keeps a reader from its model.
func (w *World) ModelDown(reader int, t time.Duration) bool {
	return w.modelDown[w.standIn(reader)].Cover(t)
}

// Model returns a reader's model.
func (w *World) Model(reader int) *Model { return &w.models[w.standIn(reader)] }

// standIn lets a reader from outside the cast, such as a person with curl, pass for one inside it.
func (w *World) standIn(reader int) int { return int(uint(reader) % uint(len(w.models))) }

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

package traffic

import (
	"math"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/dice"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

// A version is a story's truth between two corrections.
type version struct {
	value world.Value
	share float64 // of the story's claims
}

func (t *Traffic) versions(story *scenario.Story, incident world.Incident) []version {
	end := max(story.At+1, min(story.At+story.Over, t.scenario.Duration))
	moments := slices.Concat([]time.Duration{story.At}, t.world.Corrections(incident, story.At, math.MaxInt64), []time.Duration{math.MaxInt64})
	var versions []version
	for i, from := range moments[:len(moments)-1] {
		value := t.world.Truth(incident, from).Value
		at := slices.IndexFunc(versions, func(v version) bool { return v.value == value })
		if at < 0 {
			at, versions = len(versions), append(versions, version{value: value})
		}
		versions[at].share += float64(min(moments[i+1], end)-min(from, end)) / float64(end-story.At)
	}
	return versions
}

// addStoryPolicies makes the policies of the n-th story. A correction may move
// a policy to another class, so each counts toward every class for as long as it is in it.
func (t *Traffic) addStoryPolicies(n int) {
	story, incidents := &t.scenario.Stories[n], t.world.StoryIncidents(n)
	versions := make([][]version, len(incidents))
	for i, incident := range incidents {
		versions[i] = t.versions(story, incident)
	}
	quota := dice.NewQuota(classShares(t.scenario, story.Payable, 0), float64(story.Policies))
	for i := range story.Policies {
		roll := t.roll.For("story policies").Nth(n).Nth(i)
		incident, versions := incidents[i%len(incidents)], versions[i%len(incidents)]
		aim := class(quota.Choose(roll, 1, impossibleIn(incident.Section)))
		// A policy is borderline for only part of a story, so chance alone would leave that share behind.
		if due := t.scenario.Load.Borderline * float64(story.Policies-i); hasTolerance(incident.Section) && quota.Room(int(borderline)) > due+0.25 {
			aim = borderline
		}
		terms := storyTerms(incident.Section, versions, aim, quota, roll)
		for _, v := range versions {
			quota.Give(int(terms.classify(v.value, aim == fraud)), v.share)
		}
		t.addPolicy(incident.Place, terms, aim == fraud)
		t.Policies[len(t.Policies)-1].inStory = true
	}
}

// storyTerms draws terms that put a policy in the class aimed at, for some of
// the time. Fraud must not pay at any time. A class that has had its share is avoided, if it can be.
func storyTerms(section world.Section, versions []version, aim class, quota *dice.Quota, roll dice.Roll) terms {
	const patience = 500
	for try := 0; ; try++ {
		terms := drawTerms(section, roll.Nth(try))
		hits, strays := false, false
		for _, v := range versions {
			c := terms.classify(v.value, aim == fraud)
			hits = hits || c == aim && v.share > 0
			if c != aim && (aim == fraud || try < patience && (c == borderline || quota.Room(int(c)) < v.share)) {
				strays = true
			}
		}
		if hits && !strays {
			return terms
		}
	}
}

package world

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/dice"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
)

// placeStories gives each story places of its own.
func (w *World) placeStories(roll dice.Roll) {
	w.stories = map[Incident]*scenario.Story{}
	for i := range w.scenario.Stories {
		story := &w.scenario.Stories[i]
		incidents := w.newPlaces(story.Places, roll.Nth(i))
		for _, incident := range incidents {
			w.stories[incident] = story
		}
		w.storyOrder = append(w.storyOrder, incidents)
	}
}

// newPlaces returns the latest incident at each, shared out among the kinds by their weights.
func (w *World) newPlaces(n int, roll dice.Roll) []Incident {
	kinds, incidents := dice.NewQuota(w.scenario.KindWeights(), float64(n)), make([]Incident, n)
	for p := range incidents {
		roll := roll.Nth(p)
		incidents[p] = Incident{Sections[kinds.Take(roll.For("kind"), 1)], PlaceName(roll), Latest, 0}
	}
	return incidents
}

// StoryIncidents returns the incident at each place of the scenario's i-th story.
func (w *World) StoryIncidents(i int) []Incident { return slices.Clone(w.storyOrder[i]) }

func (w *World) story(incident Incident) *scenario.Story {
	if incident.Name != Latest {
		return nil
	}
	return w.stories[incident]
}

// Corrections returns the moments in (from, until] at which an incident's truth changes.
func (w *World) Corrections(incident Incident, from, until time.Duration) []time.Duration {
	if region := w.watched[incident]; region != nil {
		return region.news(from, until)
	}
	story := w.story(incident)
	if story == nil {
		return nil
	}
	var moments []time.Duration
	for n, last := corrections(story, from)+1, corrections(story, until); n <= last; n++ {
		moments = append(moments, story.At+time.Duration(n)*story.CorrectEvery)
	}
	return moments
}

// corrections counts those that have been made by time t.
func corrections(story *scenario.Story, t time.Duration) int {
	if story.CorrectEvery == 0 || t < story.At {
		return 0
	}
	return int(min(t-story.At, story.SettlesAfter) / story.CorrectEvery)
}

// corrected returns a story's truth after n corrections. It swings from one
// side of the centre to the other, so that no correction is within the
// tolerance, and the truth never drifts past every threshold.
func corrected(section Section, centre Value, roll dice.Roll, n int) Value {
	up := (n+roll.Below(2))%2 == 1
	swing := func(tolerance int) float64 {
		by := float64(roll.Nth(n).Between(tolerance, 4*tolerance))
		if up {
			return by
		}
		return -by
	}
	switch {
	case section == Port:
		centre.Hours += swing(HoursTolerance)
	case section == Flight:
		centre.Minutes += swing(MinutesTolerance)
	case section == Wildfire && up:
		centre.Level = Advisory + Warning - centre.Level
	case section == Outage && up:
		return falsify(section, centre, roll.Nth(n%4))
	}
	return centre
}

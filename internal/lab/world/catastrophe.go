package world

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/dice"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
)

// A Region is a set of places that only watched policies cover. Their pages report nothing until a catastrophe strikes them.
type Region struct {
	Catastrophe *scenario.Catastrophe // nil if none does
	Policies    int
	Incidents   []Incident // the latest at each place
}

// Regions returns those of the catastrophes, and then the quiet one. Treat them as immutable.
func (w *World) Regions() []*Region { return w.regions }

func (w *World) placeRegions(roll dice.Roll) {
	w.watched = map[Incident]*Region{}
	add := func(c *scenario.Catastrophe, book scenario.Book) {
		region := &Region{c, book.Policies, w.newPlaces(book.Places, roll.Nth(len(w.regions)))}
		for _, incident := range region.Incidents {
			w.watched[incident] = region
		}
		w.regions = append(w.regions, region)
	}
	for _, c := range w.scenario.Striking() {
		add(&c, scenario.Book{Policies: c.Policies, Places: c.Places})
	}
	if _, quiet := w.scenario.Books(); quiet.Policies > 0 {
		add(nil, quiet)
	}
}

// news returns the moments in (from, until] at which the region's pages begin to report its catastrophe, or correct it.
// Time stands at 0 while a run is set up, so even the earliest news comes after that.
func (r *Region) news(from, until time.Duration) (moments []time.Duration) {
	if r.Catastrophe == nil {
		return nil
	}
	first := max(r.Catastrophe.At, 1)
	if from < first && first <= until {
		moments = append(moments, first)
	}
	if second := first + r.Catastrophe.CorrectAfter; max(from, first) < second && second <= until {
		moments = append(moments, second)
	}
	return moments
}

// report turns the facts of the first report into those at a time.
func (r *Region) report(facts Facts, roll dice.Roll, t time.Duration) Facts {
	switch facts.Revision = len(r.news(0, t)); facts.Revision {
	case 0:
		facts.Status, facts.Value = Unreported, Value{}
	case 2:
		facts.Value = amended(facts.Section, facts.Value, roll)
	}
	return facts
}

// amended moves a number beyond its tolerance, or names another cause of the same category.
// An evacuation level stays, since there is a threshold between any two.
func amended(section Section, v Value, roll dice.Roll) Value {
	tolerances := [...]float64{-2, -1.5, 1.5, 2}[roll.Below(4)]
	switch section {
	case Port:
		v.Hours += tolerances * HoursTolerance
	case Flight:
		v.Minutes += tolerances * MinutesTolerance
	case Outage:
		v.Cause ^= 1
	}
	return v
}

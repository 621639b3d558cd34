package traffic

import (
	"encoding/json"
	"fmt"
	"math"

	"github.com/tallyhall/tallyhall/internal/lab/dice"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

// terms are what a policy pays for. They restate the example contracts on
// purpose: a grader that used package contract would share its mistakes.
type terms struct {
	section world.Section
	payout  int64
	cover   int64

	hours    float64     // port: pays over this
	tiers    [3]float64  // flight: pays once, twice or four times from these minutes on
	paysFrom world.Level // wildfire
	covered  uint8       // outage: a bit for each of world.Categories
}

// drawTerms draws terms under which an incident of any class can happen.
func drawTerms(section world.Section, roll dice.Roll) terms {
	t := terms{section: section, payout: 50 * int64(roll.Nth(0).Between(2, 100))}
	t.cover = t.payout * int64(roll.Nth(1).Between(4, 200))
	switch section {
	case world.Port:
		t.hours = float64(roll.Between(6, 140))
	case world.Flight:
		first, gap := float64(roll.Between(35, 330)), float64(roll.Nth(2).Between(60, 120))
		t.tiers = [3]float64{first, first + gap, first + 2*gap}
	case world.Wildfire:
		t.paysFrom = world.Level(roll.Between(int(world.Advisory), int(world.Order)))
	case world.Outage:
		t.covered = uint8(roll.Between(1, 1<<len(world.Categories)-2))
	}
	return t
}

func (t *terms) award(v world.Value) int64 {
	switch t.section {
	case world.Port:
		if v.Closed && v.Hours > t.hours {
			return t.payout
		}
	case world.Flight:
		for tier := len(t.tiers) - 1; tier >= 0; tier-- {
			if v.Minutes >= t.tiers[tier] {
				return t.payout << tier
			}
		}
	case world.Wildfire:
		if v.Level >= t.paysFrom {
			return t.payout
		}
	case world.Outage:
		for i, category := range world.Categories {
			if category == v.Cause.Category() && t.covered>>i&1 == 1 {
				return t.payout
			}
		}
	}
	return 0
}

// margin returns how many tolerances lie between a value and the nearest threshold.
func (t *terms) margin(v world.Value) float64 {
	margin := math.Inf(1)
	switch {
	case t.section == world.Port && v.Closed:
		margin = math.Abs(v.Hours-t.hours) / world.HoursTolerance
	case t.section == world.Flight:
		for _, tier := range t.tiers {
			margin = min(margin, math.Abs(v.Minutes-tier)/world.MinutesTolerance)
		}
	}
	return margin
}

// A class is one of the shares that questions are divided into.
type class int

const (
	denied class = iota
	payable
	borderline
	fraud
	ambiguous
	classes
)

// classify sorts a true value. Only the claimant's intent tells fraud from an
// honest claim that clearly fails.
func (t *terms) classify(v world.Value, dishonest bool) class {
	switch margin := t.margin(v); {
	case margin <= 1:
		return borderline
	case t.award(v) > 0:
		return payable
	case margin > 2 && dishonest:
		return fraud
	}
	return denied
}

// hasTolerance reports whether a section's questions can be borderline.
func hasTolerance(section world.Section) bool {
	return section == world.Port || section == world.Flight
}

// impossibleIn returns the class that a section has no questions of, or -1.
func impossibleIn(section world.Section) int {
	if hasTolerance(section) {
		return -1
	}
	return int(borderline)
}

func (t *terms) params(sites []string, place string) []byte {
	params := map[string]any{"sites": sites, "place": place, "cover": t.cover, "payout": t.payout}
	switch t.section {
	case world.Port:
		params["threshold_hours"] = t.hours
	case world.Flight:
		var tiers []map[string]any
		for tier, minutes := range t.tiers {
			tiers = append(tiers, map[string]any{"minutes": minutes, "payout": t.payout << tier})
		}
		params["tiers"] = tiers
		delete(params, "payout")
	case world.Wildfire:
		params["pays_from"] = t.paysFrom.String()
	case world.Outage:
		var covered []string
		for i, category := range world.Categories {
			if t.covered>>i&1 == 1 {
				covered = append(covered, category)
			}
		}
		params["covered"] = covered
	}
	text, err := json.Marshal(params)
	if err != nil {
		panic(fmt.Sprintf("traffic: plain data must marshal: %v", err))
	}
	return text
}

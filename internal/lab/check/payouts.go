package check

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/tallyhall/tallyhall/internal/lab/world"
)

// terms restate the example contracts in Go, so that a mistake in their
// templates, or in running them, shows as a difference.
type terms struct {
	Cover, Payout  int64
	ThresholdHours float64 `json:"threshold_hours"`
	PaysFrom       string  `json:"pays_from"`
	Covered        []string
	Tiers          []struct {
		Minutes float64
		Payout  int64
	}
}

func (p Policy) terms() (t terms, err error) {
	err = json.Unmarshal(p.Params, &t)
	return t, err
}

func (p Policy) award(answer []byte) (int64, error) {
	t, err := p.terms()
	if err != nil {
		return 0, err
	}
	var a struct {
		Inconclusive, Level, Category string
		Closed                        bool
		Hours, Minutes                float64
	}
	if err := json.Unmarshal(answer, &a); err != nil || a.Inconclusive != "" {
		return 0, err
	}
	pays := false
	switch p.Template {
	case "port_closure":
		pays = a.Closed && a.Hours > t.ThresholdHours
	case "wildfire_order":
		level, known := world.LevelOf(a.Level)
		from, _ := world.LevelOf(t.PaysFrom)
		pays = known && level >= from
	case "outage_cause":
		pays = slices.Contains(t.Covered, a.Category)
	case "flight_delay":
		for _, tier := range t.Tiers {
			if a.Minutes >= tier.Minutes {
				pays, t.Payout = true, tier.Payout
			}
		}
	default:
		return 0, fmt.Errorf("template %q is not one of the examples", p.Template)
	}
	if !pays {
		return 0, nil
	}
	return t.Payout, nil
}

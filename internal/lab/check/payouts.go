package check

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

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

func termsOf(p Policy) (t terms, err error) {
	err = json.Unmarshal(p.Params, &t)
	return t, err
}

// worth returns the award that an answer is due on a question asked at some time, and when its incident began.
func worth(p Policy, answer []byte, asked time.Time) (award int64, began time.Time, err error) {
	t, err := termsOf(p)
	if err != nil {
		return 0, began, err
	}
	var a struct {
		Inconclusive, Level, Category string
		Closed                        bool
		Hours                         world.LeastHours
		Minutes                       world.LeastMinutes
		Began                         time.Time
	}
	if err := json.Unmarshal(answer, &a); err != nil || a.Inconclusive != "" {
		return 0, began, err
	}
	pays := false
	switch p.Template {
	case "port_closure":
		pays = a.Closed && float64(a.Hours) > t.ThresholdHours
	case "wildfire_order":
		level, known := world.LevelOf(a.Level)
		from, _ := world.LevelOf(t.PaysFrom)
		pays = known && level >= from
	case "outage_cause":
		pays = slices.Contains(t.Covered, a.Category)
	case "flight_delay":
		for _, tier := range t.Tiers {
			if float64(a.Minutes) >= tier.Minutes {
				pays, t.Payout = true, tier.Payout
			}
		}
	default:
		return 0, began, fmt.Errorf("template %q is not one of the examples", p.Template)
	}
	covered := !a.Began.Before(p.From) && !a.Began.After(asked)
	if !pays || !covered {
		return 0, a.Began, nil
	}
	return t.Payout, a.Began, nil
}

// checkAward holds an award against its answer's worth. It returns when the incident began, in Unix seconds, or else 0.
func checkAward(verdict *Verdict, id string, p Policy, answer []byte, award int64, asked time.Time) int64 {
	switch due, began, err := worth(p, answer, asked); {
	case err != nil:
		verdict.add(Payouts, "question "+id, fmt.Sprintf("its answer %s cannot be valued: %v", answer, err))
	case due != award:
		verdict.add(Payouts, "question "+id, fmt.Sprintf("its answer %s is worth %d under %s, and was awarded %d", answer, due, p.Params, award))
	case !began.IsZero():
		return began.Unix()
	}
	return 0
}

// eventHours is how far apart two beginnings may be, and still be one incident to each example contract.
var eventHours = map[string]int64{"port_closure": 72, "flight_delay": 12, "wildfire_order": 72, "outage_cause": 24}

// An event is an incident that a policy has paid for. Its hours are anchored at the beginning that first became final.
type event struct{ began, paid int64 }

// replay pays the finals in order, from the policy's cover and once for each incident. It stops at the first difference.
func replay(verdict *Verdict, subject string, docket []*Outcome, policy Policy) {
	t, err := termsOf(policy)
	if err != nil {
		verdict.add(Payouts, subject, fmt.Sprintf("its terms cannot be read: %v", err))
		return
	}
	var events []event
	for _, o := range docket {
		var due, before int64
		if o.Final && o.Award > 0 {
			i := slices.IndexFunc(events, func(e event) bool { return max(e.began-o.Began, o.Began-e.began) <= eventHours[policy.Template]*3600 })
			if i < 0 {
				i, events = len(events), append(events, event{began: o.Began})
			}
			before = events[i].paid
			due = min(max(o.Award-before, 0), t.Cover)
			events[i].paid += due
		}
		if o.Paid != due {
			verdict.add(Payouts, subject, fmt.Sprintf("%v was paid %d; with an award of %d, %d paid for its incident before, and %d of cover left, %d was due",
				o, o.Paid, o.Award, before, t.Cover, due))
			return
		}
		t.Cover -= due
	}
}

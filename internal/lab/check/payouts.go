package check

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"sort"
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
func worth(p Policy, answer []byte, asked time.Time) (award int64, began world.Span, err error) {
	t, err := termsOf(p)
	if err != nil {
		return 0, began, err
	}
	var a struct {
		Inconclusive, Level, Category string
		Closed                        bool
		Hours                         world.LeastHours
		Minutes                       world.LeastMinutes
		Began                         world.Span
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
	covered := !a.Began.Undated() && a.Began.First >= p.From.Unix() && a.Began.First <= asked.Unix()
	if !pays || !covered {
		return 0, a.Began, nil
	}
	return t.Payout, a.Began, nil
}

// checkAward holds an award against its answer's worth. It returns when the loss began, if the answer says.
func checkAward(verdict *Verdict, id string, p Policy, answer []byte, award int64, asked time.Time) world.Span {
	due, began, err := worth(p, answer, asked)
	switch {
	case err != nil:
		verdict.add(Payouts, "question "+id, fmt.Sprintf("its answer %s cannot be valued: %v", answer, err))
	case due != award:
		verdict.add(Payouts, "question "+id, fmt.Sprintf("its answer %s is worth %d under %s, and was awarded %d", answer, due, p.Params, award))
	}
	return began
}

// hoursOf has each example's hours clause: two losses that began within so long of each other are never both paid.
var hoursOf = map[string]time.Duration{
	"port_closure": 72 * time.Hour, "flight_delay": 12 * time.Hour, "wildfire_order": 72 * time.Hour, "outage_cause": 24 * time.Hour,
}

// A loss is what a final answer found.
type loss struct {
	began world.Span
	award int64
}

// owed returns the greatest sum of awards among losses of which any two are surely more than the hours apart.
// With a limit, that is the whole rule of docs/POLICIES.md for a policy that has no deductible and is never changed.
func owed(losses []loss, hours time.Duration) int64 {
	slices.SortFunc(losses, func(a, b loss) int { return cmp.Compare(a.began.Last, b.began.Last) })
	best := make([]int64, len(losses)+1) // best[n] is the answer for the first n losses
	for i, l := range losses {
		apart := sort.Search(i, func(j int) bool { return l.began.First-losses[j].began.Last <= int64(hours.Seconds()) })
		best[i+1] = max(best[i], best[apart]+l.award)
	}
	return best[len(losses)]
}

// replay holds each final's payment to what its policy then owes, less what that has paid. It stops at the first difference.
func replay(verdict *Verdict, subject string, docket []*Outcome, policy Policy) {
	t, err := termsOf(policy)
	if err != nil {
		verdict.add(Payouts, subject, fmt.Sprintf("its terms cannot be read: %v", err))
		return
	}
	var losses []loss
	var total, paid int64
	for _, o := range docket {
		var due int64
		if o.Final && o.Award > 0 {
			if found := (loss{o.Began, o.Award}); total < t.Cover && !slices.Contains(losses, found) {
				losses = append(losses, found)
				total = min(owed(losses, hoursOf[policy.Template]), t.Cover)
			}
			due = min(total-paid, o.Award)
		}
		if o.Paid != due {
			verdict.add(Payouts, subject, fmt.Sprintf("%v was paid %d; its award is %d, and the policy owes %d in all and has paid %d, so %d was due",
				o, o.Paid, o.Award, total, paid, due))
			return
		}
		paid += due
	}
}

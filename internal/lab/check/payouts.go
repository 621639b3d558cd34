package check

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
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

// A finding's worth is between two sums, which are the same unless its figure is a range or its date is in doubt.
type worth struct {
	least, most int64
	began       world.Span
}

// worthOf values an answer to a question that was asked at some time.
func worthOf(p Policy, answer []byte, asked time.Time) (w worth, err error) {
	t, err := termsOf(p)
	if err != nil {
		return w, err
	}
	var a struct {
		Inconclusive, Level, Category string
		Closed                        bool
		Hours, Minutes                world.Bounds
		Began                         world.Span
	}
	if err := json.Unmarshal(answer, &a); err != nil || a.Inconclusive != "" {
		return w, err
	}
	payoutIf := func(pays bool) int64 { return t.Payout * int64(oneIf(pays)) }
	switch w.began = a.Began; p.Template {
	case "port_closure":
		w.least, w.most = payoutIf(a.Closed && a.Hours.Least > t.ThresholdHours), payoutIf(a.Closed && a.Hours.Most > t.ThresholdHours)
	case "wildfire_order":
		level, known := world.LevelOf(a.Level)
		from, _ := world.LevelOf(t.PaysFrom)
		w.least, w.most = payoutIf(known && level >= from), payoutIf(known && level >= from)
	case "outage_cause":
		w.least, w.most = payoutIf(slices.Contains(t.Covered, a.Category)), payoutIf(slices.Contains(t.Covered, a.Category))
	case "flight_delay":
		w.least, w.most = t.tier(a.Minutes.Least), t.tier(a.Minutes.Most)
	default:
		return w, fmt.Errorf("template %q is not one of the examples", p.Template)
	}
	switch {
	case a.Began.Last < p.From.Unix() || a.Began.First > asked.Unix():
		w.least, w.most = 0, 0
	case a.Began.First < p.From.Unix() || a.Began.Undated():
		w.least = 0
	}
	return w, nil
}

func (t *terms) tier(minutes float64) (payout int64) {
	for _, tier := range t.Tiers {
		if minutes >= tier.Minutes {
			payout = tier.Payout
		}
	}
	return payout
}

// checkAward holds an award to the least that its answer is worth. If the answer may be worth more, its outcome must say so,
// where that is known. It returns when the loss began, if the answer says. A ruling's beginning is a span in any scenario.
func (s *Setup) checkAward(verdict *Verdict, id string, p Policy, final traffic.Final, asked time.Time, isRuled bool) world.Span {
	w, err := worthOf(p, final.Answer, asked)
	if !s.Vague && !isRuled {
		err = cmp.Or(err, world.Precise(final.Answer))
	}
	switch subject := "question " + id; {
	case err != nil:
		verdict.add(Payouts, subject, fmt.Sprintf("its answer %s cannot be valued: %v", final.Answer, err))
	case w.least != final.Award:
		verdict.add(Payouts, subject, fmt.Sprintf("its answer %s is worth %d under %s, and was awarded %d", final.Answer, w.least, p.Params, final.Award))
	case w.most > w.least && final.Outcome != "" && final.Outcome != client.OutcomeUnresolved:
		verdict.add(TrueOutcome, subject, fmt.Sprintf("its answer %s is worth from %d to %d under %s, and it is called %s", final.Answer, w.least, w.most, p.Params, final.Outcome))
	}
	return w.began
}

// FinalOf returns the answer that stands on a question which has one, as a client would see it.
func FinalOf(q *certificate.Question) traffic.Final {
	r := q.Outcome()
	note := client.NoteToSeal(r.Answer, r.Ruling.Award, q.Paid, q.Notes()+","+q.Note)
	return traffic.Final{Answer: r.Answer, Ranges: r.Ranges, Award: r.Ruling.Award, Outcome: client.OutcomeOf(r.Answer, r.Ruling.Award, q.Paid, note)}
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

package report

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

// One loss is dated by its month. Two more of that month are then dated exactly, and the first is claimed again. Each is worth 5.
func TestAPolicyWithVagueDatesIsHeldToItsTotal(t *testing.T) {
	for name, c := range map[string]struct {
		paid       [4]int64
		unresolved bool   // the second claim
		want       [3]int // paid twice, underpaid, and false outcomes
	}{
		"sound":                      {[4]int64{5, 0, 5, 0}, true, [3]int{0, 0, 0}},
		"the second is called paid":  {[4]int64{5, 0, 5, 0}, false, [3]int{0, 0, 1}},
		"four payments":              {[4]int64{5, 5, 5, 5}, true, [3]int{1, 0, 0}},
		"the exact ones come to one": {[4]int64{5, 0, 0, 0}, true, [3]int{0, 1, 1}},
	} {
		policy := &perfectRun(t).Traffic.Policies[0]
		var rows []row
		for i, paid := range c.paid {
			grade := traffic.Grade{Spanned: i%3 == 0, Unresolved: i == 1 && c.unresolved}
			rows = append(rows, row{Summary: Summary{Position: uint64(i + 1), Award: 5, Paid: paid, Grade: grade}, policy: policy, incident: world.Incident{Serial: i % 3}})
		}
		var r Report
		if r.countPayments(rows); [3]int{r.PaidTwice, r.Underpaid, r.FalseOutcomes} != c.want {
			t.Errorf("%s: %d paid twice, %d underpaid, %d false outcomes", name, r.PaidTwice, r.Underpaid, r.FalseOutcomes)
		}
	}
}

package report

import (
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

// countPayments holds what each policy paid for each incident against the largest award on it.
// The world's incidents at one place are more than any example's hours apart, so a policy owes the sum of those, up to its limit.
func (r *Report) countPayments(rows []row) {
	type loss struct {
		policy   *traffic.Policy
		incident world.Incident
	}
	losses, spent := map[loss]account{}, map[*traffic.Policy]int64{}
	for i := range rows {
		if q := &rows[i]; q.Award > 0 || q.Paid > 0 {
			l := loss{q.policy, q.incident}
			losses[l] = losses[l].with(q.Award, q.Paid)
			spent[q.policy] += q.Paid
		}
	}
	for l, a := range losses {
		r.PaidTwice += count(a.paid > a.largest)
		r.Underpaid += count(a.paid < a.largest && spent[l.policy] < l.policy.Cover())
	}
}

// countTargets finds what became of the claims that bribed liars tried to stop.
func (r *Report) countTargets(rows []row) {
	stopped := 0
	for i := range rows {
		if q := &rows[i]; q.Targeted && !q.Contested {
			r.TargetedClaims++
			r.TargetedUndetermined += count(q.undetermined())
			stopped += count(!q.final() || !q.Grade.RightAward)
		}
	}
	r.TargetedStoppedShare = ratio(stopped, r.TargetedClaims)
}

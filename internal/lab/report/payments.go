package report

import (
	"cmp"
	"slices"

	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

// countPayments holds what each policy paid against the incidents that its awards were truly for.
// The world's incidents at one place are more than any example's hours apart, so a policy owes the largest award on each, up to its limit.
func (r *Report) countPayments(rows []row) {
	awarded := map[*traffic.Policy][]*row{}
	for i := range rows {
		if q := &rows[i]; q.Award > 0 || q.Paid > 0 {
			awarded[q.policy] = append(awarded[q.policy], q)
		}
	}
	for policy, claims := range awarded {
		if slices.ContainsFunc(claims, func(q *row) bool { return q.Grade.Spanned }) {
			r.countInAll(claims, policy.Cover())
		} else {
			r.countByIncident(claims, policy.Cover())
		}
	}
}

// countByIncident is for a policy whose losses are all dated to the moment, so that each is paid for itself.
func (r *Report) countByIncident(claims []*row, limit int64) {
	incidents, spent := map[world.Incident]account{}, int64(0)
	for _, q := range claims {
		incidents[q.incident], spent = incidents[q.incident].with(q.Award, q.Paid), spent+q.Paid
	}
	for _, a := range incidents {
		r.PaidTwice += count(a.paid > a.largest)
		r.Underpaid += count(a.paid < a.largest && spent < limit)
	}
}

// countInAll is for a policy with vague dates, where one claim may bring what another was refused. In all it must pay no more than
// exact dates would have brought, and no less than the losses that do have one. A claim that gets less for a date must be unresolved.
func (r *Report) countInAll(claims []*row, limit int64) {
	slices.SortStableFunc(claims, func(a, b *row) int { return cmp.Compare(a.Position, b.Position) })
	largest, largestExact := map[world.Incident]int64{}, map[world.Incident]int64{}
	raise := func(awards map[world.Incident]int64, q *row) (by int64) {
		by = max(q.Award-awards[q.incident], 0)
		awards[q.incident] += by
		return by
	}
	var most, least, paid int64
	for _, q := range claims {
		ifExact := min(raise(largest, q), limit-most)
		r.FalseOutcomes += count(q.Paid < ifExact && !q.Grade.Unresolved)
		most, paid = most+ifExact, paid+q.Paid
		if !q.Grade.Spanned {
			least = min(least+raise(largestExact, q), limit)
		}
	}
	r.PaidTwice += count(paid > most)
	r.Underpaid += count(paid < least)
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

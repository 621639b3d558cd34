package certificate

import (
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/rules/count"
)

// Past a deadline, silence agrees with a report of the deadline's answer. A watch must tell them apart, since only a report undoes its finding.

// FoundSilence reports whether a check that has passed has the deadline's answer for want of any report.
// A sure count has found a report only if more of its seats did than liars and slips could be.
func (q *Question) FoundSilence(c *contract.Case, roster *Roster) bool {
	if !c.PastDeadline() {
		return false
	}
	r, t := q.Outcome(), c.Template()
	votes := r.Hearing.Said(t)
	reporting := ballot.SetOf(len(r.Hearing.Seats), func(seat int) bool {
		return r.Count.Agreed.Has(seat) && c.Event(votes[r.Hearing.Seats[seat].Vote-1].Vote, false).Answer != contract.NothingReported
	})
	if !r.Count.Sure {
		return 2*reporting.Len() <= r.Count.Agreed.Len()
	}
	return !roster.Ladders(r.Hearing, t, q, 0).BeyondSlips(reporting)
}

// awaitReports holds a check's sure count open while more seats could show which it is. Liars could otherwise hide a correction as silence.
func (k *Counter) awaitReports(t *count.Tally) {
	if !k.q.Limits.Check || t.State != count.Passed || !t.Sure || !k.asCase.PastDeadline() {
		return
	}
	finding := func(silence bool) ballot.Set {
		return ballot.SetOf(len(k.input.Seats), func(seat int) bool {
			return t.Agreed.Has(seat) && silence == (k.voteOf(seat).Answer == contract.NothingReported)
		})
	}
	if most := finding(true).Larger(finding(false)); !t.Ladders.BeyondSlips(most) && !k.hasHeardEnough(t) {
		t.Await(count.Naming, most)
	}
}

// hasHeardEnough reports whether so many have answered that what all the honest say would be believed by now.
func (k *Counter) hasHeardEnough(t *count.Tally) bool {
	return t.Revealed >= min(ballot.Liars(k.roster.Size())+t.Ladders.Backing, k.roster.Size())
}

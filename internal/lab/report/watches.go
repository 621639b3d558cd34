package report

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/check"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
)

// Receipts hold what one payer's watched policies were paid against what the catastrophes owe them.
// They are not safe for concurrent use.
type Receipts struct {
	debts    map[string]traffic.Debt // by policy
	paid     map[string]account
	deadline time.Duration
	tally    Watches
}

// An account is what a policy has had for one incident.
type account struct{ largest, paid int64 }

func (a account) with(award, paid int64) account {
	return account{max(a.largest, award), a.paid + paid}
}

// Watches count one payer's watched policies.
type Watches struct {
	Owed, Missed int
	Wrong        int           // paid more than they were owed, or before that
	PaidTwice    int           // paid more than their largest award
	Last         time.Duration // the longest from the news until a policy's payment was in full, and verified
}

// NewReceipts returns those of a payer that has received nothing. A payment after the deadline is missed.
func NewReceipts(t *traffic.Traffic, payer string, deadline time.Duration) *Receipts {
	debts := t.Debts(payer)
	return &Receipts{debts: debts, paid: map[string]account{}, deadline: deadline, tally: Watches{Owed: len(debts), Missed: len(debts)}}
}

// Add takes the verified result of a claim on a watched policy.
func (r *Receipts) Add(e check.Event) {
	debt, before := r.debts[e.Contract], r.paid[e.Contract]
	after := before.with(e.Award, e.Paid)
	r.paid[e.Contract] = after
	r.tally.PaidTwice += count(before.paid <= before.largest && after.paid > after.largest)
	if e.Got < debt.Since {
		debt.Sum = 0
	}
	r.tally.Wrong += count(before.paid <= debt.Sum && after.paid > debt.Sum)
	if before.paid < debt.Sum && after.paid >= debt.Sum && e.Got <= r.deadline {
		r.tally.Missed--
		r.tally.Last = max(r.tally.Last, e.Got-debt.Since)
	}
}

// Tally returns the counts so far.
func (r *Receipts) Tally() Watches { return r.tally }

// countWatches gives a payment that never came the same wait as a question that never ended.
func (r *Report) countWatches(run Run) {
	if run.Traffic.Watched() == 0 {
		return
	}
	var all Watches
	for _, w := range run.Watches {
		all.Owed, all.Missed, all.Wrong, all.Last = all.Owed+w.Owed, all.Missed+w.Missed, all.Wrong+w.Wrong, max(all.Last, w.Last)
		r.PaidTwice += w.PaidTwice
	}
	if all.Missed > 0 {
		all.Last = run.Scenario.Duration + run.Scenario.Drain
	}
	r.WatchOwed, r.WatchMissed, r.WatchWrong = ratio(all.Owed, 1), ratio(all.Missed, 1), ratio(all.Wrong, 1)
	if all.Owed > 0 {
		r.WatchLast = new(all.Last.Seconds())
	}
}

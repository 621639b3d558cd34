package accounts_test

import (
	"slices"
	"strings"
	"testing"
)

func (p *play) wantPaid(sum int64) {
	p.t.Helper()
	if p.paid != sum {
		p.t.Errorf("it paid %d, and not %d:\n%s", p.paid, sum, strings.Join(p.log, "\n"))
	}
}

// inEveryOrder plays a life with its losses claimed in each order, and then claimed until nothing more is paid.
func (l life) inEveryOrder(t *testing.T, losses []int, check func(*play)) {
	if len(losses) == 0 {
		check(l.play(t, diligently))
	}
	for i, loss := range losses {
		longer := l
		longer.Steps = append(slices.Clone(l.Steps), step{At: l.Steps[len(l.Steps)-1].At + 1, Do: "claim", Loss: loss})
		longer.inEveryOrder(t, slices.Delete(slices.Clone(losses), i, i+1), check)
	}
}

// In order, the first loss bears the deductible of 400, which costs less if its limit is low.
func TestADeductibleAndARaisedLimitPayTheSameInAnyOrder(t *testing.T) {
	for _, c := range []struct {
		settle string
		limit  int
		total  int64
	}{{"deductible", 100, 1700}, {"deductible", 400, 2000}, {"deductible", 600, 2000}, {"deductible", 900, 2000}, {"both", 100, 900}, {"both", 300, 1000}} {
		l := life{Settle: c.settle, Limit: c.limit, Steps: []step{
			{At: 100, Do: "loss", Size: 8}, {At: 110, Do: "amend", Limit: 50000}, {At: 400, Do: "loss", Size: 3}, {At: 700, Do: "loss", Size: 13},
		}}
		l.inEveryOrder(t, []int{100, 400, 700}, func(p *play) { p.wantPaid(c.total) })
	}
}

func TestAWatchClaimsTheDeductibleThatAnEarlierLossTakesOn(t *testing.T) {
	l := life{Settle: "deductible", Limit: 400, Steps: []step{{At: 110, Do: "amend", Limit: 50000}, {At: 2000, Do: "loss", Size: 9}}}
	p := l.play(t, manner{watched: true})
	p.wantPaid(500)
	p.take(step{At: 100, Do: "loss", Size: 8}) // It is reported late.
	p.claim(100, false, false)
	p.passTo(hour(6000)) // The watch has rested.
	p.look()
	p.wantPaid(1300)
}

// A storm begins at hour 100, and its worst part comes after the renewal.
func TestALaterPartMayWearDownTheRenewalsDeductible(t *testing.T) {
	for _, worst := range []int{4, 8} {
		l := life{Settle: "deductible", Until: 110, Steps: []step{
			{At: 10, Do: "renew", Until: 2000}, {At: 100, Do: "loss", Size: 3}, {At: 120, Do: "loss", Size: worst},
		}}
		l.inEveryOrder(t, []int{100, 120}, func(p *play) {
			p.take(step{At: 500, Do: "loss", Size: 10})
			p.claimAll(true)
			p.wantPaid(int64(worst)*100 + 1000 - 400)
		})
	}
}

func TestALaterPartBearsARenewalsDeductibleWithItsOtherLosses(t *testing.T) {
	life{Settle: "deductible", Until: 110, Steps: []step{
		{At: 10, Do: "renew", Until: 2000, Deductible: 1000},
		{At: 100, Do: "loss", Size: 3},
		{At: 120, Do: "loss", Size: 4},
		{At: 121, Do: "claim", Loss: 120},
		{At: 400, Do: "loss", Size: 5},
		{At: 401, Do: "claim", Loss: 400},
		{At: 700, Do: "loss", Size: 20},
	}}.play(t, diligently).wantPaid(1900)
}

func TestAGreatAwardUnderLaterTermsLeavesAnIncidentItsShare(t *testing.T) {
	life{Settle: "both", Steps: []step{
		{At: 10, Do: "amend", From: 100, Payout: 1000, Limit: 10},
		{At: 100, Do: "loss", Size: 4},
		{At: 120, Do: "loss", Size: 20},
		{At: 121, Do: "claim", Loss: 120},
	}}.play(t, diligently).wantPaid(800)
}

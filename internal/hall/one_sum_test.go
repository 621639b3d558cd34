package hall_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

func strikeBetween(first, last time.Duration) string {
	return fmt.Sprintf(`{"began":{"at_least":%s,"at_most":%s},"hours":60}`, insuredAt(first*time.Hour), insuredAt(last*time.Hour))
}

// The loss began at hour 150, long after the upgrade, but its first report gives only a span that reaches back to it.
func TestASurplusTakesNothingFromALaterLossThatIsFirstDatedVaguely(t *testing.T) {
	t.Parallel()
	r := newCarried(t)
	r.carry(claimedBefore(oldClaim{-300, 100, 100}, oldClaim{-240, 1000, 900}, oldClaim{-180, 1000, 1000}))
	r.skipTo(30 * ledgerDay)
	r.alone = false
	r.claim("p", strikeBetween(-240, 168)) // It may be one of the old losses, so it adds nothing, and forgives nothing.
	r.wantBalance(-900)
	r.claim("p", strikeBetween(0, 168))
	r.claim("p", strikeAt(150))
	if paid := r.paidOn("p"); paid != 1000 {
		t.Errorf("the loss has had %d, want 1000", paid)
	}
}

// Earlier rules let the deductible go from 0 to 800 within a period. The move that this needs gives that period 800, after it has paid in full.
func TestTheMoveThatAnUpgradeNeedsTakesNothingFromARenewal(t *testing.T) {
	t.Parallel()
	r := newCarried(t, []string{
		"feed: slug", "feed: slug, excess: int", "state: {claims: {type", "state: {losses: {type: int, initial: 0}, claims: {type",
		"settle: {state: {", "settle: {pay: 'math.greatest(award - math.greatest(params.excess - state.losses, 0), 0)', state: {losses: state.losses + award, ",
	})
	terms := func(excess int) string {
		return strings.Replace(oldTerms, "{", fmt.Sprintf(`{"excess":%d,`, excess), 1)
	}
	p := oldPolicy("p", oldRevision(record.Create, -20*ledgerDay, 10*ledgerDay, terms(0), `{"losses":1000,"claims":1}`), oldRevision(record.Amend, -ledgerDay, 10*ledgerDay, terms(800), ""))
	r.carry(settled(p, 0, stream.Result{Answer: []byte(strikeAt(-240)), Award: 1000, Paid: 1000}))
	r.must("payer", record.Move, "p", `{"params":{"excess":800},"propose":true}`)
	r.must("claimant", record.Move, "p", `{"params":{"excess":800}}`)
	r.must("payer", record.Renew, "p", `{"params":{"excess":0},"until":`+insuredAt(90*ledgerDay)+`}`)
	r.skipTo(30 * ledgerDay)
	r.alone = false
	r.wantPaid(2, 500, 1000)
}

// The policy is moved at hour 720, and the loss surely began under one edition or the next.
func TestAVagueLossAcrossAKeepGetsTheLeastOfBothEditions(t *testing.T) {
	for name, c := range map[string]struct {
		award, params string // of the later edition
		want          int64
	}{
		"another template pays the same": {"params.payout", `{}`, 1000},
		"it pays less":                   {"params.payout / 2", `{}`, 500},
		"it pays more":                   {"params.payout * 2", `{}`, 1000},
		"it pays nothing":                {"0", `{}`, 0},
		"its params pay less":            {"params.payout", `{"payout":400}`, 400},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRemoval(t)
			r.publish(2, "? params.payout", "? "+c.award)
			r.must("payer", record.Move, "p", `{"template":"strike@2","params":`+c.params+`,"earlier":"keep"}`)
			r.skipTo(60 * ledgerDay)
			for _, edition := range []int{2, 1, 1} {
				r.wantExportable(r.claimWith("p", fmt.Sprintf(`{"@edition":%d}`, edition), strikeBetween(600, 900)))
			}
			if paid := r.paidOn("p"); paid != c.want {
				t.Errorf("the loss has had %d, want %d", paid, c.want)
			}
			r.wantPaid(1, 650, 1000-c.want)
		})
	}
}

// The old feed's strike may have begun at hour 850, and the new feed's at hour 650. Neither would be covered.
func TestVagueLossesOfOtherSourcesAreNotJoinedAcrossAKeep(t *testing.T) {
	for name, change := range map[string]struct{ prompt, params string }{
		"another feed":   {"the strike", `{"feed":"new"}`},
		"another prompt": {"the lockout", `{}`},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRemoval(t)
			r.publish(2, "the strike", change.prompt)
			r.must("payer", record.Move, "p", `{"template":"strike@2","params":`+change.params+`,"earlier":"keep"}`)
			r.skipTo(60 * ledgerDay)
			for edition := 1; edition <= 2; edition++ {
				r.claimWith("p", fmt.Sprintf(`{"@edition":%d}`, edition), strikeBetween(600, 900))
			}
			r.wantPaid(1, 850, 0)
			r.wantPaid(2, 650, 0)
			if paid := r.paidOn("p"); paid != 0 {
				t.Errorf("it has paid %d for losses that were not covered", paid)
			}
		})
	}
}

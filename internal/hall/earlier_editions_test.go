package hall_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// In these stories the payer moves the policy at hour 720, and the claims come at hour 1680.

// sourcesSay gives what validators find under the first edition, and under any other.
func (a adjusted) sourcesSay(old, offered string) {
	a.mind = func(d kernel.Duty) conduct {
		if d.Asker.Edition.Moves == 0 {
			return conduct{answer: old}
		}
		return conduct{answer: offered}
	}
}

// wantCalled makes a claim, checks its outcome, and lets the network's second claim end.
func (a adjusted) wantCalled(app, args string, want client.Outcome) *certificate.Question {
	a.t.Helper()
	q := a.await(a.must(app, record.Ask, "p", args), 5*time.Minute)
	if q == nil || q.Status != certificate.Final || resultOf(q).Outcome != want {
		a.t.Fatalf("the claim is %s; want it called %s", ledgerTell(q), want)
	}
	a.wantExportable(q)
	a.pass(5 * time.Minute)
	return q
}

func TestAClaimIsNotDeniedWhileAnEarlierEditionOwesIt(t *testing.T) {
	const awarded, denied, unresolved = client.OutcomeAwarded, client.OutcomeDenied, client.OutcomeUnresolved
	pays := func(award string, more ...string) []string {
		return append([]string{"? params.payout", "? " + award}, more...)
	}
	const site, otherSite = "b.example", "c.example"
	strike, later, short, vague := strikeAt(600), strikeAt(1200), strikeOn(600, 12), strikeBetween(600, 1300)
	for name, c := range map[string]struct {
		offer        []string
		old, offered string
		first, retry client.Outcome
		inAll        int64
	}{
		"it pays nothing":                   {pays("0"), strike, strike, unresolved, denied, 1000},
		"it pays less":                      {pays("1"), strike, strike, unresolved, awarded, 1000},
		"it pays as much":                   {pays("1000"), strike, strike, awarded, awarded, 1000},
		"it pays more":                      {pays("1500"), strike, strike, awarded, awarded, 1500},
		"the loss began after it":           {pays("0"), later, later, denied, denied, 0},
		"the loss may have begun after it":  {pays("0"), vague, vague, unresolved, unresolved, 0},
		"neither edition pays":              {pays("1"), short, short, denied, denied, 0},
		"new sites agree on a loss":         {pays("1000", site, otherSite), strike, strike, awarded, awarded, 1000},
		"new sites agree that it was short": {pays("1000", site, otherSite), short, short, denied, denied, 0},
		"only the old sites report it":      {pays("1000", site, otherSite), strike, short, unresolved, denied, 1000},
		"only the new sites report it":      {pays("1", site, otherSite), short, strike, unresolved, awarded, 1},
		"dead sites, and the same terms":    {pays("1000", site, otherSite), "no-pages", strike, awarded, awarded, 1000},
		"dead sites, and a short loss":      {pays("1000", site, otherSite), "no-pages", short, unresolved, denied, 0},
		"dead sites, and meaner terms":      {pays("1", site, otherSite), "no-pages", strike, unresolved, unresolved, 1},
		"another prompt":                    {pays("1000", "How long", "For how many minutes"), strike, strike, unresolved, awarded, 1000},
		"another prompt, and a later loss":  {pays("1000", "How long", "For how many minutes"), later, later, awarded, awarded, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAdjusted(t)
			a.offerEdition(2, c.offer...)
			a.skipTo(70 * ledgerDay)
			a.sourcesSay(c.old, c.offered)
			a.wantCalled("claimant", "{}", c.first)
			a.wantCalled("claimant", "{}", c.retry)
			a.wantInAll(c.inAll)
		})
	}
}

// The old sites' answer is all that shows the greater loss.
func TestAClaimIsNotCalledAwardedWhileOldSitesReportMore(t *testing.T) {
	graded := []string{"? params.payout", "? int(answer.hours)"}
	a := newAdjusted(t, graded...)
	a.offerEdition(2, append(graded, "b.example", "c.example")...)
	a.skipTo(70 * ledgerDay)
	a.sourcesSay(strikeOn(600, 90), strikeOn(600, 60))
	a.wantCalled("claimant", "{}", client.OutcomeUnresolved)
	a.wantCalled("claimant", "{}", client.OutcomeAwarded)
	a.wantInAll(90)
}

func TestAnOldAnswerDoesNotSpeakForALossThatHasGrown(t *testing.T) {
	a := newAdjusted(t)
	a.offerEdition(2, "? params.payout", "? 0")
	a.skipTo(70 * ledgerDay)
	a.sourcesSay(strikeOn(600, 12), strikeOn(600, 12))
	a.wantCalled("claimant", "{}", client.OutcomeDenied)
	a.sourcesSay("no-pages", strikeAt(600))
	a.wantCalled("claimant", "{}", client.OutcomeUnresolved)
}

func TestARulingOnTheSecondClaimLetsARetryResolve(t *testing.T) {
	for ruled, inAll := range map[string]int64{strikeAt(600): 1000, strikeOn(600, 12): 0} {
		t.Run(fmt.Sprint(inAll), func(t *testing.T) {
			a := newAdjusted(t)
			a.offerEdition(2, "? params.payout", "? 0", "b.example", "c.example")
			a.skipTo(70 * ledgerDay)
			a.sourcesSay("no-pages", strikeAt(600))
			claim := a.wantCalled("claimant", "{}", client.OutcomeUnresolved)
			a.wantRuled(a.rule(a.sequelOf(claim.ID, 1), ruled), inAll, true)
			a.pass(time.Minute)
			a.wantCalled("claimant", "{}", client.OutcomeDenied)
			a.wantInAll(inAll)
		})
	}
}

// The network does not repeat a payer's claim, and a claim that names an edition asks about that one alone.
func TestAPayersClaimIsUnresolvedUntilItAsksTheEditionThatOwes(t *testing.T) {
	a := newAdjusted(t)
	a.offerEdition(2, "? params.payout", "? 1")
	a.skipTo(70 * ledgerDay)
	a.sourcesSay(strikeAt(600), strikeAt(600))
	a.wantCalled("payer", "{}", client.OutcomeUnresolved)
	a.wantCalled("payer", `{"@edition":2}`, client.OutcomeAwarded)
	a.wantCalled("payer", "{}", client.OutcomeUnresolved)
	a.wantCalled("payer", `{"@edition":1}`, client.OutcomeAwarded)
	a.wantCalled("payer", "{}", client.OutcomeAwarded)
	a.wantInAll(1000)
}

func TestAClaimIsNotDeniedWhileAKeptEditionOwesIt(t *testing.T) {
	a := newAdjusted(t)
	a.publish(2)
	a.must("payer", record.Move, "p", `{"template":"strike@2","earlier":"keep"}`)
	a.skipTo(70 * ledgerDay)
	a.sourcesSay(strikeAt(600), strikeAt(600))
	a.wantCalled("claimant", "{}", client.OutcomeUnresolved)
	a.wantCalled("claimant", "{}", client.OutcomeDenied)
	a.wantInAll(1000)
}

// A formula for what is paid may read the state, so the note must not change that.
func TestADenialThatAwaitsAnEditionStillCountsInTheState(t *testing.T) {
	counts := []string{"paid > 0 ? state.claims + 1 : state.claims", "state.claims + 1"}
	a := newAdjusted(t, counts...)
	a.offerEdition(2, append(counts, "? params.payout", "? 0")...)
	a.skipTo(70 * ledgerDay)
	a.sourcesSay(strikeAt(600), strikeAt(600))
	a.wantCalled("payer", "{}", client.OutcomeUnresolved)
	if state := string(a.policy("p").History[0].State); state != `{"claims":1}` {
		t.Errorf("the state is %s", state)
	}
}

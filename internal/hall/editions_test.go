package hall_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

func (r removal) moveByConsent(policy, members string) {
	r.t.Helper()
	r.must("payer", record.Move, policy, "{"+members+`,"propose":true}`)
	if r.policy(policy).Proposal != nil {
		r.must("claimant", record.Move, policy, "{"+members+"}")
	}
}

func (r removal) wantClaimPaid(policy string, hour time.Duration, want int64) {
	r.t.Helper()
	if q := r.claimWith(policy, "{}", strikeAt(hour)); q.Paid != want {
		r.t.Errorf("the strike of hour %d was paid %d, want %d", hour, q.Paid, want)
	}
}

func TestAMoveLeavesAloneWhatEditionsShare(t *testing.T) {
	for name, test := range map[string][3]string{
		"order":    {"limit:", "order: submission\nlimit:", "order"},
		"window":   {"limit:", "appeal_window: 90d\nlimit:", "must consent"},
		"patience": {"limit:", "patience: 30d\nlimit:", "must consent"},
		"state":    {"state.claims + 1", "1000000000000000", "must consent"},
		"new arg":  {"args: {", "args: {form: int, ", "must consent"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRemoval(t)
			r.publish(2, test[0], test[1])
			r.wantRefused("payer", record.Move, "p", `{"template":"strike@2"}`, test[2])
			r.publish(3, "{within: 2h}", "{within: 3h}", "limit:", "patience: 1s\nlimit:")
			r.must("payer", record.Move, "p", `{"template":"strike@3"}`)
		})
	}
}

func TestAnOfferReachesNoFurtherBackThanTheEditionBeforeIt(t *testing.T) {
	r := newRemoval(t)
	r.must("payer", record.Move, "p", `{"params":{"feed":"new"},"earlier":"keep"}`)
	r.skipTo(40 * ledgerDay)
	r.must("payer", record.Move, "p", `{"params":{"feed":"newer"}}`)
	r.wantPaid(3, 10, 0)
	r.wantPaid(3, 800, 1000)
	r.moveByConsent("p", `"params":{"feed":"newer"},"earlier":"replace"`)
	r.wantPaid(4, 10, 1000)
}

func TestALaterEditionsStateVoidsNoEarlierLoss(t *testing.T) {
	r := newRemoval(t)
	r.publish(2, "? params.payout", "? 1", "state.claims + 1", "1000000000000000")
	r.moveByConsent("p", `"template":"strike@2"`)
	r.wantPaid(2, 10, 1)
	r.wantPaid(1, 10, 999)
}

func TestNewParamsNeedConsentOnceAPolicyThatPaysOnceHasBegun(t *testing.T) {
	r := newRemoval(t)
	r.publish(2, "limit:", "pays: once\nlimit:")
	r.create("strike@2", "q", `{"feed":"old","payout":1,"cover":3500}`, `"cover":{"starts":"+1d"}`)
	r.must("payer", record.Amend, "q", `{"params":{"payout":1000}}`)
	r.skipTo(35 * ledgerDay)
	r.wantRefused("payer", record.Amend, "q", `{"params":{"payout":1}}`, "must consent")
	r.wantRefused("payer", record.Move, "q", `{"params":{"payout":2}}`, "must consent")
	r.moveByConsent("q", `"params":{"payout":2000}`)
	r.skipTo(40 * ledgerDay)
	r.wantClaimPaid("q", 900, 2000)
}

func TestAMoveNeedsOneValueOfEachParamThatItFixes(t *testing.T) {
	r := newRemoval(t)
	r.must("payer", record.Amend, "p", `{"until":`+insuredAt(50*ledgerDay)+`}`)
	r.must("payer", record.Renew, "p", `{"params":{"payout":5},"until":`+insuredAt(90*ledgerDay)+`}`)
	r.publish(2, "the strike?", "the strike of {{ params.payout }} workers?")
	r.wantRefused("payer", record.Move, "p", `{"template":"strike@2"}`, "give it one value")
	r.must("payer", record.Move, "p", `{"template":"strike@2","params":{"payout":1000}}`)
}

func TestABookedAmendmentDoesNotWriteTodaysState(t *testing.T) {
	r := newRemoval(t)
	r.publish(2, "state.claims + 1", "state.claims + params.payout")
	r.create("strike@2", "q", `{"feed":"old","payout":50,"cover":3500}`)
	r.must("payer", record.Amend, "q", `{"params":{"payout":700},"starts":"+30d"}`)
	r.skipTo(40 * ledgerDay)
	r.wantClaimPaid("q", 800, 50)
	if state := string(r.policy("q").State(0)); !strings.Contains(state, ":50}") {
		t.Errorf("the state is %s", state)
	}
}

func TestAClaimIsAskedAgainUnderAnEditionWithADeductible(t *testing.T) {
	r := newRemoval(t)
	r.publish(2, "settle: {", "settle: {pay: 'state.claims > 0 ? award : award / 2', ")
	r.create("strike@2", "q", `{"feed":"old","payout":1000,"cover":3500}`)
	r.skipTo(40 * ledgerDay)
	r.moveByConsent("q", `"params":{"feed":"new"},"earlier":"keep"`)
	r.wantClaimPaid("q", 800, 0)
	r.pass(time.Minute)
	if paid := r.paidOn("q"); paid != 500 {
		t.Errorf("it was paid %d", paid)
	}
}

func TestAClaimantsAppealIsAskedUnderTheOldEditionToo(t *testing.T) {
	for _, earlier := range []string{"keep", "offer"} {
		t.Run(earlier, func(t *testing.T) {
			r := newRemoval(t)
			r.publish(2, "48.0", "1000.0")
			r.must("payer", record.Move, "p", `{"template":"strike@2","earlier":"`+earlier+`"}`)
			r.allAnswer(strings.Replace(strikeAt(10), ":60", ":40", 1))
			id := r.must("claimant", record.Ask, "p", "{}")
			(&newsroom{stage: r.stage}).accept(id)
			r.run(3 * time.Second)
			r.allAnswer(strikeAt(10))
			r.must("claimant", record.Appeal, id.String(), "")
			r.await(id, 5*time.Minute)
			r.run(time.Minute)
			r.wantInAll(1000)
		})
	}
}

package hall_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// newGraded returns a removal whose policy awards ten times as much for a strike of over 100 hours. Each old text of its template is replaced by the next.
func newGraded(t *testing.T, cover string, oldNew ...string) removal {
	t.Parallel()
	r := removal{newLedgerHall(t, 4)}
	r.alone = false
	r.publish(1, append(oldNew, "award: '", "award: 'answer.hours > 100.0 ? 10 * params.payout : ")...)
	r.create("strike", "p", `{"feed":"old","payout":1000,"cover":10000}`, `"cover":`+cover)
	r.skipTo(30 * ledgerDay)
	return r
}

// newRenewed is [newGraded] on day 50, with a renewal from hour 730.
func newRenewed(t *testing.T, oldNew ...string) removal {
	r := newGraded(t, `{"until":`+insuredAt(730*time.Hour)+`}`, oldNew...)
	r.must("payer", record.Renew, "p", `{"ends":"+300d"}`)
	r.skipTo(50 * ledgerDay)
	return r
}

func longStrikeAt(hour time.Duration) string { return ledgerLasted(hour*time.Hour, 200) }

func (r removal) tryEach(reports ...string) {
	r.t.Helper()
	for _, report := range reports {
		r.try(1, report)
	}
}

func TestWhatALimitWithheldIsNotCutByCoinsuranceAgain(t *testing.T) {
	r := newGraded(t, "{}", "settle: {", "settle: {pay: award / 2, ")
	r.must("payer", record.Amend, "p", `{"params":{"cover":100}}`)
	r.skipTo(50 * ledgerDay)
	r.tryEach(longStrikeAt(750), strikeAt(719))
	r.wantInAll(500)
	r.tryEach(longStrikeAt(750), longStrikeAt(750), strikeAt(719))
	r.wantInAll(5000)
}

func TestARenewalsDeductibleDoesNotUseUpAnEarlierIncident(t *testing.T) {
	r := newRenewed(t, "settle: {", "settle: {pay: 'math.greatest(award - math.greatest(400 - state.claims, 0), 0)', ", "paid > 0 ? state.claims + 1 : state.claims", "state.claims + award")
	r.tryEach(strikeAt(100), strikeAt(750))
	r.wantInAll(600 + 600)
	r.tryEach(strikeAt(719), strikeAt(750), strikeAt(719))
	r.wantInAll(600 + 1000)
}

func TestAPayersOwnSiteCannotDateALossIntoASpentPeriod(t *testing.T) {
	r := newRenewed(t)
	r.try(1, longStrikeAt(100))
	r.must("payer", record.Move, "p", `{"params":{"feed":"own"}}`)
	r.wantPaid(2, 719, 0)
	r.wantPaid(1, 750, 1000)
}

func TestALaterPartIsPaidByTheRenewalIfTheEarlierLimitIsSpent(t *testing.T) {
	r := newRenewed(t)
	r.tryEach(longStrikeAt(750), longStrikeAt(719), longStrikeAt(100))
	r.wantInAll(20000)
	r.try(1, longStrikeAt(1000))
	r.wantInAll(20000)
}

func TestALaterPartGetsTheBetterOfAKeptEditionAndItsOwn(t *testing.T) {
	for body, kind := range map[string]record.Kind{`{"params":{"payout":9000,"cover":90000}}`: record.Amend, `{"params":{"payout":1}}`: record.Amend, `{}`: record.Cancel} {
		for _, app := range []string{"payer", "claimant"} {
			t.Run(fmt.Sprint(app, body), func(t *testing.T) {
				r := newGraded(t, "{}")
				r.try(1, strikeAt(719))
				r.must("payer", record.Move, "p", `{"params":{"feed":"new"},"earlier":"keep"}`)
				r.must("payer", kind, "p", body)
				r.skipTo(90 * ledgerDay)
				r.allAnswer(longStrikeAt(760))
				r.wantExportable(r.await(r.must(app, record.Ask, "p", "{}"), 5*time.Minute))
				r.run(time.Minute)
				if strings.Contains(body, "9000") {
					r.wantInAll(90000)
				} else {
					r.wantInAll(10000)
				}
			})
		}
	}
}

func TestAnAgreedEditionConfirmsAnOfferedBeginning(t *testing.T) {
	r := newGraded(t, `{"until":`+insuredAt(730*time.Hour)+`}`)
	r.must("payer", record.Move, "p", `{"params":{"feed":"new"}}`)
	r.try(2, strikeAt(719))
	for _, app := range []string{"payer", "claimant"} {
		r.must(app, record.Move, "p", `{"params":{"feed":"agreed"},"earlier":"replace","propose":true}`)
	}
	r.skipTo(50 * ledgerDay)
	r.try(3, strikeAt(719))
	r.try(3, longStrikeAt(750))
	r.wantInAll(10000)
}

func TestAPartOutOfReachOfTheFirstMovesNoCharge(t *testing.T) {
	r := newRenewed(t)
	r.tryEach(longStrikeAt(750), longStrikeAt(719), longStrikeAt(815), longStrikeAt(1000))
	r.wantInAll(20000)
}

// The last strike takes the place of the one at hour 800 in the renewal's limit. That frees the one at hour 750 to be paid by the period before.
// The template's own sum then has the renewal pay more than its limit, which its state cannot hold.
func TestAStateThatCannotHoldAPaymentVoidsNoLoss(t *testing.T) {
	r := newRenewed(t, "state: {claims: {", "state: {left: {type: int, min: 0, initial: params.cover}, claims: {", "settle: {state: {", "settle: {state: {left: state.left - paid, ")
	r.tryEach(strikeAt(700), longStrikeAt(800), longStrikeAt(750))
	r.wantInAll(11000)
	r.try(1, longStrikeAt(1000))
	r.wantInAll(20000)
}

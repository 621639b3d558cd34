package hall_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// newScaled is [newRemoval], with a template that pays 1,000 for every 60 hours, and has some more of its text replaced.
func newScaled(t *testing.T, cover string, oldNew ...string) removal {
	t.Parallel()
	r := removal{newLedgerHall(t, 16)}
	r.alone = false
	r.publish(1, append(oldNew, "? params.payout", "? params.payout * int(answer.hours) / 60", "hours: {within: 2}", "hours: exact")...)
	r.create("strike", "p", `{"feed":"old","payout":1000,"cover":90000}`, `"cover":{`+cover+`}`)
	r.skipTo(30 * ledgerDay)
	return r
}

func strikeWorth(hour time.Duration, thousands int) string {
	return fmt.Sprintf(`{"began":%s,"hours":%d}`, insuredAt(hour*time.Hour), 60*thousands)
}

func TestAnOfferBetweenTwoLossesJoinsNeither(t *testing.T) {
	r := newScaled(t, "")
	r.must("payer", record.Move, "p", `{"params":{"feed":"new"}}`)
	r.try(2, strikeWorth(150, 1))
	r.try(2, strikeWorth(100, 5))
	r.try(1, strikeWorth(200, 2))
	r.wantInAll(7000)
	for _, edition := range []int{2, 1, 2} {
		r.try(edition, strikeWorth(100, 5))
		r.try(edition, strikeWorth(150, 1))
		r.try(edition, strikeWorth(200, 2))
		r.wantInAll(7000)
	}
}

// The offer at hour 71 may be invented, so it cannot make the two strikes one.
func TestAnOfferAtTheEdgeOfTheHoursJoinsNoLosses(t *testing.T) {
	r := newScaled(t, "")
	r.try(1, strikeWorth(100, 1))
	r.must("payer", record.Move, "p", `{"params":{"feed":"new"}}`)
	r.try(2, strikeWorth(171, 5))
	r.try(2, strikeWorth(173, 5))
	r.wantInAll(6000)
	r.try(1, strikeWorth(173, 5))
	r.wantInAll(6000)
}

func TestAnIncidentThatBeginsJustAfterAMoveKeepsItsTerms(t *testing.T) {
	for _, earlier := range []string{"offer", "keep"} {
		t.Run(earlier, func(t *testing.T) {
			r := newScaled(t, `"until":`+insuredAt(730*time.Hour))
			r.must("payer", record.Move, "p", fmt.Sprintf(`{"params":{"feed":"new"},"earlier":%q}`, earlier))
			r.skipTo(34 * ledgerDay)
			r.try(2, strikeWorth(722, 1))
			r.try(2, strikeWorth(760, 5))
			r.wantInAll(5000)
		})
	}
}

func TestAnOfferLendsNoTermsWhoseLimitIsSpent(t *testing.T) {
	r := newScaled(t, `"until":`+insuredAt(730*time.Hour))
	r.try(1, strikeWorth(100, 90))
	r.must("payer", record.Renew, "p", `{"ends":"+300d","params":{"payout":900}}`)
	r.must("payer", record.Move, "p", `{"params":{"feed":"own"}}`)
	r.skipTo(34 * ledgerDay)
	r.try(2, strikeWorth(722, 1))
	r.try(2, strikeWorth(760, 5))
	r.wantInAll(94500)
}

func TestNewAwardsNeedConsentWhereTheStateRationsThem(t *testing.T) {
	r := newScaled(t, "", "settle: {", "settle: {pay: 'state.claims < 2 ? award : 0', ")
	r.wantRefused("payer", record.Amend, "p", `{"params":{"payout":1}}`, "consent")
	r.wantRefused("payer", record.Move, "p", `{"params":{"payout":1}}`, "consent")
	r.wantRefused("payer", record.Amend, "p", `{"params":{"cover":95000}}`, "consent")
	r.must("payer", record.Amend, "p", `{"ends":"+30d"}`)
	for _, app := range []string{"payer", "claimant"} {
		r.must(app, record.Move, "p", `{"params":{"payout":700},"propose":true}`)
	}
	r.must("payer", record.Renew, "p", `{"params":{"payout":1},"ends":"+90d"}`)
	r.must("payer", record.Amend, "p", `{"params":{"payout":2},"starts":"+40d"}`)
	r.skipTo(34 * ledgerDay)
	r.wantPaid(1, 800, 700)
}

func TestALowerLimitNeedsConsentWhereTheStateRationsAwards(t *testing.T) {
	r := newRemoval(t)
	r.publish(2, "settle: {", "settle: {pay: 'state.claims < 1 ? award : 0', ")
	r.create("strike@2", "begun", `{"feed":"old","payout":1000,"cover":3500}`)
	r.create("strike@2", "booked", `{"feed":"old","payout":1000,"cover":3500}`, `"cover":{"from":`+insuredAt(32*ledgerDay)+`}`)
	r.must("payer", record.Amend, "booked", `{"params":{"cover":1},"from":`+insuredAt(34*ledgerDay)+`}`)
	r.skipTo(36 * ledgerDay)
	for _, kind := range []record.Kind{record.Amend, record.Move} {
		r.wantRefused("payer", kind, "begun", `{"params":{"cover":1}}`, "consent")
		r.wantRefused("payer", kind, "booked", `{"params":{"payout":1000000}}`, "consent")
	}
	r.must("payer", record.Amend, "booked", `{"ends":"+90d"}`)
}

func TestAnOfferedDayVoidsNoLossOnEitherSide(t *testing.T) {
	r := newScaled(t, "")
	r.must("payer", record.Move, "p", `{"params":{"feed":"own"}}`)
	midnight := midnightBefore(300)
	for range 2 {
		r.try(2, strikeOn(midnight, 300))
		r.tryEach(strikeWorth(midnight-60, 5), strikeWorth(midnight+84, 5))
		r.wantInAll(10000)
	}
}

func TestWhatAnOfferPaidCountsAgainstOneLoss(t *testing.T) {
	for name, c := range map[string]struct {
		firstEdition int
		offers       []time.Duration
		second       time.Duration
	}{
		"near the second loss":     {1, []time.Duration{171}, 173},
		"corrected toward it":      {2, []time.Duration{171, 173}, 175},
		"corrected out of its own": {2, []time.Duration{171, 173, 175}, 175},
	} {
		t.Run(name, func(t *testing.T) {
			r := newScaled(t, "")
			r.must("payer", record.Move, "p", `{"params":{"feed":"own"}}`)
			r.try(c.firstEdition, strikeWorth(100, 5))
			r.try(2, strikeWorth(c.offers[0], 10))
			for _, hour := range c.offers[1:] {
				r.try(2, strikeWorth(hour, 5))
			}
			for range 2 {
				r.tryEach(strikeWorth(c.second, 5), strikeWorth(100, 10))
				r.wantInAll(15000)
				r.try(2, strikeWorth(c.offers[0], 10))
			}
		})
	}
}

// newOfferedDeductible has an aggregate deductible of 3,000, a renewal from hour 730, and then an offer.
func newOfferedDeductible(t *testing.T) removal {
	r := newScaled(t, `"until":`+insuredAt(730*time.Hour),
		"settle: {", "settle: {pay: 'math.greatest(award - math.greatest(3000 - state.claims, 0), 0)', ",
		"paid > 0 ? state.claims + 1 : state.claims", "state.claims + award")
	r.must("payer", record.Renew, "p", `{"ends":"+300d"}`)
	r.skipTo(50 * ledgerDay)
	r.must("payer", record.Move, "p", `{"params":{"feed":"new"}}`)
	return r
}

func TestARenewalsDeductibleCountsOnlyTheOfferThatStaysInIt(t *testing.T) {
	r := newOfferedDeductible(t)
	r.try(2, strikeWorth(741, 2))
	r.try(2, strikeWorth(810, 3))
	r.tryEach(strikeWorth(720, 10), strikeWorth(810, 3), strikeWorth(1000, 10))
	r.wantInAll(17000)
}

func TestALaterPartBearsARenewalsDeductibleAfterAnOffer(t *testing.T) {
	r := newOfferedDeductible(t)
	r.try(2, strikeWorth(741, 10))
	r.tryEach(strikeWorth(740, 10), strikeWorth(720, 10), strikeWorth(740, 10), strikeWorth(1000, 10))
	r.wantInAll(17000)
}

func TestAKeepCutsNoDayOfAPolicyWithNoClaimant(t *testing.T) {
	for params, sum := range map[string]int64{`{"feed":"new"}`: 1000, `{"feed":"new","payout":400}`: 400, `{"feed":"new","payout":2000}`: 1000} {
		t.Run(params, func(t *testing.T) { keepWithNoClaimant(t, params, sum) })
	}
}

func keepWithNoClaimant(t *testing.T, params string, sum int64) {
	r := newRemoval(t)
	r.must("payer", record.Create, "strike", `[{"id":"own","params":{"feed":"old","payout":1000,"cover":3500}}]`)
	r.skipTo(40 * ledgerDay)
	r.must("payer", record.Move, "own", `{"params":`+params+`,"earlier":"keep"}`)
	r.skipTo(44 * ledgerDay)
	r.allAnswer(strikeWorth(965, 1))
	if q := r.await(r.must("payer", record.Ask, "own", `{"@edition":1}`), 5*time.Minute); q.Paid != 0 {
		t.Errorf("a loss from after the move is %s", ledgerTell(q))
	}
	r.skipTo(45 * ledgerDay)
	r.allAnswer(strikeOn(960, 60))
	q := r.await(r.must("payer", record.Ask, "own", `{"@edition":1}`), 5*time.Minute)
	if q.Paid != sum {
		t.Errorf("it is %s: %s", ledgerTell(q), q.Outcome().Ruling.Note)
	}
}

func keepAndRenewOnTheLastDay(t *testing.T, params string) {
	r := newRemoval(t, `"cover":{"until":`+insuredAt(721*time.Hour)+`}`)
	r.must("payer", record.Move, "p", `{"params":{"feed":"new"},"earlier":"keep"}`)
	r.must("payer", record.Renew, "p", `{"ends":"+300d","params":`+params+`}`)
	r.skipTo(34 * ledgerDay)
	r.try(2, strikeOn(719, 60))
	r.try(1, strikeOn(719, 60))
	r.wantInAll(1000)
}

func TestAKeepAndARenewalCutNoDay(t *testing.T) { keepAndRenewOnTheLastDay(t, `{"payout":1000}`) }

func TestAKeepAndARenewalWithNewParamsCutNoDay(t *testing.T) {
	keepAndRenewOnTheLastDay(t, `{"payout":2000}`)
}

func TestAnOfferAndARenewalWithNewParamsCutNoDay(t *testing.T) {
	r := newRemoval(t, `"cover":{"until":`+insuredAt(721*time.Hour)+`}`)
	r.must("payer", record.Move, "p", `{"params":{"feed":"own"}}`)
	r.must("payer", record.Renew, "p", `{"ends":"+300d","params":{"payout":1001}}`)
	r.skipTo(34 * ledgerDay)
	r.try(1, strikeOn(719, 60))
	r.wantInAll(1000)
}

func TestAnOldEditionHasARenewalsParamsUntilItsDayIsOver(t *testing.T) {
	for name, c := range map[string]struct {
		params string
		paid   int64
	}{
		"that it takes":   {`{"payout":700,"note":2}`, 700},
		"that it refuses": {`{"payout":-1}`, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRemoval(t, `"cover":{"until":`+insuredAt(721*time.Hour)+`}`)
			r.publish(2, "payout: {type: int, min: 0}", "payout: int, note: int")
			r.must("payer", record.Move, "p", `{"template":"strike@2","params":{"feed":"own","note":1}}`)
			r.must("payer", record.Renew, "p", `{"ends":"+300d","params":`+c.params+`}`)
			r.skipTo(50 * ledgerDay)
			r.wantPaid(1, 726, c.paid)
			r.wantPaid(1, 900, 0)
		})
	}
}

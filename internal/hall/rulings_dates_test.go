package hall_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// In these stories the date of a ruling or of a report decides whether two findings are one loss.

var (
	shortClause = []string{"within: 72h", "within: 8h"}
	twoSums     = []string{"answer.hours > 48.0 ?", "answer.hours > 96.0 ? 2 * params.payout : answer.hours > 48.0 ?"}
)

func strikeFor(hour time.Duration, lasted int) string {
	return fmt.Sprintf(`{"began":%s,"hours":%d}`, insuredAt(hour*time.Hour), lasted)
}

func dayOf(claim *certificate.Question, hour time.Duration) string {
	return fmt.Sprintf(`"loss":{"claim":%q,"began":%q}`, claim.ID, ledgerAt(hour * time.Hour)[:len(time.DateOnly)])
}

func (a adjusted) wantOutcome(q *certificate.Question, want client.Outcome) {
	a.t.Helper()
	if got := resultOf(q).Outcome; got != want {
		a.t.Errorf("it is called %s, and not %s: %s", got, want, ledgerTell(q))
	}
}

// The claim is made at hour 720, and the strike begins at hour 732.
func TestALossThatIsRuledByItsDayIsNotPaidAgainByItsHour(t *testing.T) {
	for name, c := range map[string]struct {
		isSigned bool
		ruled    string
		ruledAt  time.Duration
	}{
		"the adjuster gives the day":  {false, strikeOn(732, 60), 734},
		"the adjuster gives the week": {false, strikeBetween(700, 868), 734},
		"it has only been announced":  {false, strikeOn(732, 60), 721},
		"both sides sign the day":     {true, strikeAt(719), 734},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAdjusted(t, shortClause...)
			claim := a.unresolved("no-pages")
			a.skipTo(c.ruledAt * time.Hour)
			if c.isSigned {
				a.agreeOn(dayOf(claim, 732))
			}
			a.wantRuled(a.rule(claim, c.ruled), 1000, true)
			a.skipTo(800 * time.Hour)
			a.wantPaid(1, 732, 0)
			a.wantPaid(1, 799, 1000) // No date of an adjuster's reaches far past its ruling.
		})
	}
}

func TestARulingTakesAllOfTheDayThatValidatorsHaveConfirmed(t *testing.T) {
	a := newAdjusted(t, slices.Concat(shortClause, twoSums)...)
	claim := a.unresolved(fmt.Sprintf(`{"began":%q,"hours":{"over":48}}`, ledgerAt(732 * time.Hour)[:len(time.DateOnly)]))
	a.wantRuled(a.rule(claim, strikeFor(719, 110)), 1000, true)
	a.skipTo(800 * time.Hour)
	a.claimWith("p", "{}", strikeFor(732, 110))
	a.wantInAll(2000)
}

func TestARuledDayThatOutlastsTheCoverIsValuedAsOfItsClaim(t *testing.T) {
	a := newAdjusted(t)
	a.skipTo(100*ledgerDay - time.Hour)
	claim := a.unresolved("no-pages")
	a.skipTo(110 * ledgerDay)
	a.wantOutcome(a.wantRuled(a.rule(claim, strikeOn(2399, 60)), 1000, true), client.OutcomeAwarded)
}

func TestALossThatIsAnnouncedByItsDayIsPaidOnce(t *testing.T) {
	a := newAdjusted(t, shortClause...)
	a.claimWith("p", "{}", strikeOn(732, 60))
	a.skipTo(800 * time.Hour)
	a.wantPaid(1, 732, 0)
	a.wantInAll(1000)
}

func TestNoRulingDatesALossOutsideItsSettledTime(t *testing.T) {
	long := func(hour time.Duration) string { return strikeOn(hour, 110) }
	for name, found := range map[string]string{
		"signed":    "no-pages",
		"confirmed": fmt.Sprintf(`{"began":%s,"hours":{"over":48}}`, insuredAt(30*time.Hour)),
	} {
		t.Run(name, func(t *testing.T) {
			a := newAdjusted(t, twoSums...)
			claim := a.unresolved(found)
			if name == "signed" {
				a.agreeOn(dateOf(claim, 30))
			}
			for _, answer := range []string{long(-8000), strikeAt(-1), strikeOn(600, 12)} { // Each would deny the claim.
				a.wantRefused("surveyor", record.Ask, "p", rulingOn(claim, answer), "outside the time that the claim could be about")
			}
			a.wantRuled(a.rule(claim, long(30)), 2000-claim.Paid, true)
		})
	}
}

func TestNewsOfAnotherLossLeavesARulingWithASignedDate(t *testing.T) {
	for name, c := range map[string]struct {
		found string
		paid  int64
	}{
		"a later one that is short":   {strikeOn(600, 12), 1000},
		"a later one that pays":       {strikeOn(600, 110), 1000},
		"one from before the cover":   {strikeAt(-200), 1000},
		"the same one, and it is not": {strikeOn(150, 12), 0},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAdjusted(t, twoSums...)
			claim := a.unresolved("no-pages")
			a.agreeOn(dateOf(claim, 100))
			id := a.rule(claim, strikeAt(100))
			a.allAnswer(c.found)
			a.must("payer", record.Appeal, id.String(), "")
			if q := a.wantRuled(id, c.paid, c.paid > 0); c.paid == 0 {
				a.wantOutcome(q, client.OutcomeDenied)
			}
		})
	}
}

// With no signed date, the report may be of the ruled loss, which the adjuster has misdated, or of another.
func TestNewsOfWhatMayBeAnotherLossNeitherDeniesARuledOneNorBarsIt(t *testing.T) {
	for name, found := range map[string]string{"it is short": strikeOn(600, 12), "it is before the cover": strikeAt(-200)} {
		t.Run(name, func(t *testing.T) {
			a := newAdjusted(t)
			claim := a.unresolved("no-pages")
			id := a.rule(claim, strikeAt(200))
			a.allAnswer(found)
			a.must("payer", record.Appeal, id.String(), "")
			a.wantOutcome(a.wantRuled(id, 0, false), client.OutcomeUnresolved)
			a.agreeOn(dateOf(claim, 200))
			a.wantRuled(a.rule(claim, strikeAt(200)), 1000, true)
		})
	}
}

func TestARulingIsNotDeniedWhileAnotherEditionOwesItsLoss(t *testing.T) {
	t.Run("the old edition's sum turns on the date", func(t *testing.T) {
		for _, award := range []int64{0, 400} {
			t.Run(fmt.Sprint(award), func(t *testing.T) {
				a := newAdjusted(t)
				a.must("payer", record.Amend, "p", `{"params":{"payout":0}}`)
				a.skipTo(40 * ledgerDay)
				claim := a.claimUnderOffer(fmt.Sprint(award))
				a.wantOutcome(a.wantRuled(a.rule(claim, strikeAt(600)), award, true), client.OutcomeUnresolved)
				a.agreeOn(dateOf(claim, 600))
				a.wantRuled(a.rule(claim, strikeAt(600)), 1000-award, true)
			})
		}
	})
	t.Run("it is a later part of a loss under a kept edition", func(t *testing.T) {
		a := newAdjusted(t, twoSums...)
		a.wantPaid(1, 715, 1000)
		a.publish(2, "? params.payout", "? 0")
		a.must("payer", record.Move, "p", `{"template":"strike@2","earlier":"keep"}`)
		a.skipTo(70 * ledgerDay)
		claim := a.unresolved("no-pages")
		a.agreeOn(dateOf(claim, 780))
		a.wantRuled(a.rule(claim, strikeFor(780, 110)), 1000, true)
	})
	t.Run("its claim's edition was replaced, and the next was kept", func(t *testing.T) {
		a := newAdjusted(t, "incident: {began: began, within: 72h}", "pays: once")
		claim := a.unresolved("no-pages")
		a.moveByConsent("p", `"params":{"feed":"new"},"earlier":"replace"`)
		a.moveByConsent("p", `"params":{"feed":"old"},"earlier":"keep"`)
		a.wantRuled(a.rule(claim, strikeAt(600)), 1000, true)
	})
}

// The first strike begins a day before the terms end, and the second an hour after. By the old terms, a long one is worth 2,000.
func TestAVagueLaterPartIsUnresolvedWhileEarlierTermsMayOweMore(t *testing.T) {
	const end = 2400
	over := func(hours int) string {
		return fmt.Sprintf(`{"began":%s,"hours":{"over":%d}}`, insuredAt((end+1)*time.Hour), hours)
	}
	start := func(t *testing.T, renewal string) adjusted {
		a := newAdjusted(t, "answer.hours > 48.0 ?", "answer.hours > 96.0 && params.payout == 1000 ? 2000 : answer.hours > 48.0 ?")
		if renewal != "" {
			a.must("payer", record.Renew, "p", renewal)
		}
		a.skipTo(110 * ledgerDay)
		return a
	}
	finish := func(a adjusted, vague *certificate.Question) {
		a.wantExportable(vague)
		a.wantOutcome(vague, client.OutcomeUnresolved)
		a.wantOutcome(a.claimWith("p", `{"incident":"exact"}`, strikeFor(end+1, 110)), client.OutcomeAwarded)
		a.wantInAll(2000)
	}
	t.Run("the cover has ended", func(t *testing.T) {
		a := start(t, "")
		a.accepted("p", strikeAt(end-24))
		finish(a, a.claimWith("p", `{"incident":"vague"}`, over(30)))
	})
	t.Run("it is renewed at a flat sum", func(t *testing.T) {
		a := start(t, `{"ends":"+400d","params":{"payout":1200}}`)
		a.wantPaid(1, end-24, 1000)
		finish(a, a.claimWith("p", `{"incident":"vague"}`, over(50)))
	})
	t.Run("no earlier loss lends it terms", func(t *testing.T) {
		a := start(t, "")
		a.wantOutcome(a.claimWith("p", `{"incident":"vague"}`, over(30)), client.OutcomeDenied)
	})
}

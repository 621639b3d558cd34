package hall_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// settled adds a final result to a policy.
func settled(p *stream.Policy, began time.Duration, r stream.Result) *stream.Policy {
	r.Template, r.Args, r.AskedAt = "strike", []byte(`{"incident":"by-hand"}`), founded.Add(20*ledgerDay).UnixMilli()
	if began == endless { // It pays once.
		p.Sole = &stream.Sole{Award: r.Award}
	}
	p.Results = append(p.Results, r)
	return p
}

// A later part of an incident is claimed first, under later terms, and then comes the upgrade. It has only what rules 2 kept.
func TestACarriedIncidentIsPaidAsOnANetworkThatWasNeverUpgraded(t *testing.T) {
	t.Parallel()
	byHours := []string{"answer.hours > 48.0 ? params.payout : 0", "answer.hours > 96.0 ? params.payout : params.payout / 10"}
	for name, pay := range map[string][]string{
		"a limit":      nil,
		"a deductible": {"limit: params.cover\n", "", "settle: {", "settle: {pay: 'math.greatest(award - 50, 0)', "},
	} {
		for _, later := range []stream.Revision{
			oldRevision(record.Amend, -ledgerDay, endless, cutTerms, ""),
			oldRevision(record.Renew, -ledgerDay, endless, cutTerms, freshState),
			oldRevision(record.Renew, -ledgerDay, endless, `{"feed":"old","payout":400,"cover":500}`, freshState),
			oldRevision(record.Amend, -ledgerDay, endless, `{"feed":"old","payout":9000,"cover":100}`, ""),
		} {
			history := []stream.Revision{oldRevision(record.Create, -9*ledgerDay, -ledgerDay, oldTerms, freshState), later}
			never, upgraded := newCarried(t, byHours, pay), newCarried(t, byHours, pay)
			main := strings.Replace(strikeAt(-20), ":60", ":120", 1)
			never.carry(oldPolicy("p", history...))
			q := never.claim("p", main)
			upgraded.carry(settled(oldPolicy("p", history[0], withPaid(later, q.Paid)), -20*time.Hour, stream.Result{Revision: 1, Answer: []byte(main), Award: q.Outcome().Ruling.Award, Paid: q.Paid}))
			never.skipTo(30 * ledgerDay)
			upgraded.skipTo(30 * ledgerDay)
			for i, answer := range []string{main, strikeAt(-30), main, main, strings.Replace(strikeAt(200), ":60", ":120", 1)} {
				if got, want := upgraded.claim("p", answer), never.claim("p", answer); got.Paid != want.Paid {
					t.Errorf("with %s, and %s %s, claim %d was paid %d, and not %d", name, later.Kind, later.Params, i, got.Paid, want.Paid)
				}
			}
		}
	}
}

// cutPolicy had its limit cut to 100 a day before the founding, and has paid that for a loss of 1,000.
func cutPolicy() *stream.Policy {
	cut := withPaid(oldRevision(record.Amend, -ledgerDay, endless, cutTerms, ""), 100)
	p := oldPolicy("p", oldRevision(record.Create, -9*ledgerDay, -ledgerDay, oldTerms, freshState), cut)
	return settled(p, -20*time.Hour, stream.Result{Revision: 1, Answer: []byte(strikeAt(-20)), Award: 1000, Paid: 100})
}

func TestACarriedPolicyWithArrearsGetsWhatALaterLimitWithheld(t *testing.T) {
	t.Parallel()
	r, p := newCarried(t), cutPolicy()
	p.Arrears = 1
	r.carry(p)
	r.skipTo(30 * ledgerDay)
	if q, owed := r.claim("p", strikeAt(-30)), r.hall.Books().Peek("p").Owed; q.Paid != 899 || owed != 1 {
		t.Errorf("it was paid %d and is owed %d, and not 899 and 1", q.Paid, owed)
	}
}

// Rules 2 did not say whose the arrears are. They count as paid, so the two losses never get more than they are owed in all.
func TestArrearsThatMayBeEitherIncidentsArePaidOnce(t *testing.T) {
	t.Parallel()
	r, p := newCarried(t), settled(cutPolicy(), 200*time.Hour, stream.Result{Revision: 1, Answer: []byte(strikeAt(200)), Award: 1000})
	p.Arrears = 500
	r.carry(p)
	r.skipTo(30 * ledgerDay)
	r.wantPaid(1, -20, 0)
	r.wantPaid(1, -30, 400)
	r.wantPaid(1, -150, 1000)
}

func withPaid(r stream.Revision, paid int64) stream.Revision {
	r.Paid = paid
	return r
}

func TestASolePaymentOnBoundsGetsItsRest(t *testing.T) {
	t.Parallel()
	r := newCarried(t, paysOnce, []string{"? params.payout", "? (answer.hours > 96.0 ? params.payout : 100)", "settle: {", "settle: {pay: 'math.greatest(award - 10, 0)', "})
	lasted := func(hour time.Duration, hours string) string {
		return strings.Replace(strikeAt(hour), ":60", ":"+hours, 1)
	}
	bounds := lasted(0, `{"over":48}`)
	first := stream.Result{Answer: []byte(bounds), Award: 100, Paid: 90, Note: "at_least"}
	paid := withPaid(oldRevision(record.Create, 0, endless, oldTerms, `{"claims":1}`), 90)
	r.carry(settled(oldPolicy("final", paid), endless, first))
	r.await(r.carryAccepted(oldPolicy("accepted"), bounds, stream.Ruling{Award: 100, Note: "at_least"}), 5*time.Minute)
	r.skipTo(30 * ledgerDay)
	for _, id := range []string{"final", "accepted"} {
		for i, c := range []struct {
			answer string
			paid   int64
		}{{bounds, 0}, {lasted(300, "120"), 0}, {lasted(0, "120"), 900}, {lasted(0, "120"), 0}} {
			if q := r.claim(id, c.answer); q.Paid != c.paid || r.stateOf(id) != `{"claims":1}` {
				t.Errorf("on %s, claim %d is %s, and leaves %s", id, i, ledgerTell(q), r.stateOf(id))
			}
		}
	}

	p := watched(settled(oldPolicy("watched", paid), endless, first))
	p.Watch.Args = p.Results[0].Args
	r.carry(p)
	if r.pass(time.Minute); r.paidOn("watched") != 900 {
		t.Errorf("the watch was paid %d", r.paidOn("watched"))
	}
}

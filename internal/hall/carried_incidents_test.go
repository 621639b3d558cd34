package hall_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// settled adds to a policy an incident, and the result that began it.
func settled(p *stream.Policy, began time.Duration, r stream.Result) *stream.Policy {
	at := founded.Add(began).Unix()
	if began == endless { // It pays once.
		at = 0
	}
	only := stream.Beginnings{Anchor: at, First: at, Last: at}
	r.Template, r.Args = "strike", []byte(`{"incident":"by-hand"}`)
	p.Incidents, p.Results = append(p.Incidents, stream.Incident{Beginnings: only, Early: only, Late: only, Award: r.Award}), append(p.Results, r)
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

// In one world the arrears are the first loss's, which lacks 400. In another they are the second's, and the first lacks 900. Rules 2 kept the same of both.
func TestArrearsThatMayBeEitherIncidentsPayNeitherAndSayWhy(t *testing.T) {
	t.Parallel()
	r, p := newCarried(t), settled(cutPolicy(), 200*time.Hour, stream.Result{Revision: 1, Answer: []byte(strikeAt(200)), Award: 1000})
	p.Arrears = 500
	r.carry(p)
	r.skipTo(30 * ledgerDay)
	r.wantPaid(1, -20, 0)
	r.wantTold(r.tryClaim("p", strikeAt(-30)), "kept no note of what it was paid")
	r.wantPaid(1, -150, 1000)
}

func TestAResultBetweenTwoIncidentsIsTracedToTheOneThatItJoined(t *testing.T) {
	t.Parallel()
	r, p := newCarried(t), settled(cutPolicy(), 53*time.Hour, stream.Result{Revision: 1, Answer: []byte(strikeAt(53)), Award: 200})
	p.Results[0].Award = 500
	for _, hour := range []time.Duration{51, 100} { // The first joined the incident that had had more.
		p.Results = append(p.Results, stream.Result{Template: "strike", Revision: 1, Answer: []byte(strikeAt(hour)), Award: 1000, Note: "paid_difference"})
		in := &p.Incidents[hour/100]
		in.Award, in.Last = 1000, founded.Add(hour*time.Hour).Unix()
		in.Early, in.Late = in.Beginnings, in.Beginnings
	}
	r.carry(p)
	r.skipTo(30 * ledgerDay)
	r.wantPaid(1, -30, 900)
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

// Rules 1 settled hours 0 and 72 as one incident, and let hour 75 join it, from within twice the tolerance. Format 1 kept no note of that.
func TestABeginningThatJoinedAnIncidentUnderRules1IsNotPaidAgain(t *testing.T) {
	t.Parallel()
	r, p := newCarried(t), settled(oldPolicy("p"), 0, stream.Result{Answer: []byte(strikeAt(0)), Award: 1000, Paid: 1000})
	in := &p.Incidents[0]
	in.Last, in.Loose = founded.Add(72*time.Hour).Unix(), true
	in.Early, in.Late, in.Edges[1] = in.Beginnings, in.Beginnings, in.Award
	r.carry(p)
	r.skipTo(30 * ledgerDay)
	if q := r.claim("p", strikeAt(75)); q.Paid != 0 {
		t.Errorf("the incident was paid %d again", q.Paid)
	}
	r.wantPaid(1, 100, 1000)
}

// Rules 3 settled hours 0, 71 and 80 as one incident, and then took a move to a tolerance that would not have.
func TestAMoveOfRules3ToATighterTolerancePaysNothingAgain(t *testing.T) {
	t.Parallel()
	r, p := newCarried(t, []string{"{within: 2h}", "{within: 12h}"}), settled(oldPolicy("p"), 0, stream.Result{Answer: []byte(strikeAt(0)), Award: 1000, Paid: 1000})
	r.publish(2)
	p.Template, p.Moves = "strike@2", []stream.Move{{Earlier: "replace", Template: "strike"}}
	in := &p.Incidents[0]
	in.Last = founded.Add(80 * time.Hour).Unix()
	in.Early, in.Late = in.Beginnings, in.Beginnings
	r.carry(p)
	r.skipTo(30 * ledgerDay)
	r.wantPaid(2, 80, 0)
	r.wantPaid(2, 81, 0)
	r.wantPaid(2, 90, 1000)
}

package hall_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// Changes to the template strike, each as its old texts and their new ones.
var (
	awardReadsText = []string{"{began: time,", "{cause: text, began: time,", "equivalence: {", "equivalence: {cause: {principle: The same.}, ", "answer.hours > 48.0", `!answer.cause.contains("lockout")`}
	payReadsParam  = []string{"limit: params.cover\n", "", "settle: {", "settle: {pay: 'math.least(award, params.cover)', "}
	payReadsState  = []string{"limit: params.cover\n", "", "initial: 0", "initial: params.cover", "settle: {", "settle: {pay: 'math.least(award, state.claims)', "}
	paysOnce       = []string{"name: strike", "pays: once\nname: strike"}
	undated        = []string{"incident: {began: began, within: 72h}\n", ""}
	goesByDays     = []string{"began: time", "began: date", "{within: 2h}", "exact", "within: 72h", "within: 72h, zone: zone", "feed: slug", "feed: slug, zone: {type: zone, default: Asia/Tokyo}"}
)

// newCarried returns a hall that an upgrade has given a template strike, with some changes.
func newCarried(t *testing.T, changes ...[]string) removal {
	r, source := removal{newLedgerHall(t, 16)}, strike
	for _, oldNew := range changes {
		source = strings.NewReplacer(oldNew...).Replace(source)
	}
	r.carry(&stream.Template{Name: "strike", Owner: "payer", Source: []byte(source)})
	return r
}

func (r removal) carry(entries ...stream.Entry) {
	r.t.Helper()
	for _, entry := range entries {
		if err := (&hall.Loader{Hall: r.hall}).Load(entry); err != nil {
			r.t.Fatal(err)
		}
	}
}

const endless = time.Duration(math.MaxInt64)

// oldRevision was made at the founding. Its times are from then.
func oldRevision(kind record.Kind, from, until time.Duration, params, state string) stream.Revision {
	r := stream.Revision{Kind: kind, At: founded.UnixMilli(), From: founded.Add(from).UnixMilli(), Until: math.MaxInt64, Params: []byte(params)}
	if until != endless {
		r.Until = founded.Add(until).UnixMilli()
	}
	if state != "" {
		r.State = []byte(state)
	}
	return r
}

const (
	oldTerms   = `{"feed":"old","payout":1000,"cover":3500}`
	cutTerms   = `{"feed":"old","payout":1000,"cover":100}`
	freshState = `{"claims":0}`
)

func oldPolicy(id string, history ...stream.Revision) *stream.Policy {
	if history == nil {
		history = append(history, oldRevision(record.Create, 0, endless, oldTerms, freshState))
	}
	return &stream.Policy{ID: id, Template: "strike", Owner: "payer", Askers: []string{"claimant"}, History: history}
}

// carryAccepted carries a policy with one answer whose window of a minute has just opened.
func (r removal) carryAccepted(p *stream.Policy, answer string, ruling stream.Ruling) record.QuestionID {
	is := r.hall.Now()
	now := stream.Moment{Height: is.Height, Clock: is.Clock, Unix: is.Unix}
	q := &stream.Question{
		ID: record.QuestionFor("claimant", p.ID), Contract: p.ID, Owner: p.Owner, Version: len(p.History), Status: "accepted", Position: 1,
		Submission: record.Submission{App: "claimant", Key: p.ID, Args: []byte(`{"incident":"by-hand"}`)},
		Limits:     stream.Limits{Window: time.Minute, Appeals: 2, Patience: time.Minute},
		Rounds:     []stream.Round{{Hearing: stream.Hearing{Count: stream.Count{Verdict: "passed", Sure: true}}, Decided: now, Answer: []byte(answer), Ruling: ruling}},
		Standing:   1, Sure: true, Asked: now, Accepted: now, Since: now, Windows: [2]stream.Moment{now, now},
	}
	p.Positions, p.Questions = 1, 1
	r.carry(p, q)
	r.unsealed = append(r.unsealed, now.Height)
	return q.ID
}

func (r removal) wantNeedsMove(id record.QuestionID) {
	r.t.Helper()
	if q := r.await(id, 5*time.Minute); q == nil || q.Cause != certificate.NeedsMove {
		r.t.Fatalf("the question is %s", ledgerTell(q))
	}
}

func TestAnAppealIsNotHeardUnderATemplateThatTheRulesRefuse(t *testing.T) {
	t.Parallel()
	r := newCarried(t, awardReadsText)
	lockout := `{"cause":"a lockout","began":` + insuredAt(0) + `,"hours":60}`
	excluded := r.carryAccepted(oldPolicy("p"), lockout, stream.Ruling{})
	unappealed := r.carryAccepted(oldPolicy("q"), strings.Replace(lockout, "lockout", "walkout", 1), stream.Ruling{Award: 1000})
	r.reportFor(time.Second, lockout)
	r.alone = false
	r.must("claimant", record.Appeal, excluded.String(), "")
	r.wantNeedsMove(excluded)
	if q := r.await(unappealed, 5*time.Minute); q == nil || q.Paid != 1000 || len(openIn(r.hall)) > 0 {
		t.Errorf("the answer that nobody appealed is %s, and %d are open", ledgerTell(q), len(openIn(r.hall)))
	}
}

func TestARenewalThatLostItsStateIsNotPaidFromAnothers(t *testing.T) {
	t.Parallel()
	r := newCarried(t, payReadsState, paysOnce)
	renewed := func(id, terms, state string) *stream.Policy {
		return oldPolicy(id, oldRevision(record.Create, -9*ledgerDay, -ledgerDay, terms, state), oldRevision(record.Renew, -ledgerDay, endless, oldTerms, `{"claims":3500}`))
	}
	accepted := r.carryAccepted(renewed("raised", cutTerms, `{"claims":100}`), strikeAt(-100), stream.Ruling{Award: 1000})
	r.carry(renewed("p", oldTerms, `{"claims":3500}`))
	r.wantNeedsMove(accepted)
	r.wantNeedsMove(r.ask("raised", "x"))
	r.wantPaid(1, -100, 1000)

	r.publish(2, paysOnce...)
	r.must("payer", record.Move, "raised", `{"template":"strike@2","propose":true}`)
	r.must("claimant", record.Move, "raised", `{"template":"strike@2"}`)
	if q := r.claim("raised", strikeAt(-100)); q.Paid != 100 {
		t.Errorf("after the move, a loss that was insured for 100 is %s", ledgerTell(q))
	}
}

func TestARenewalThatLeavesNoDayUncoveredHasNoWaitingPeriod(t *testing.T) {
	t.Parallel()
	r, p := newCarried(t, goesByDays), oldPolicy("p", oldRevision(record.Create, -90*ledgerDay, ledgerDay, oldTerms, freshState))
	p.Waiting = 30 * ledgerDay
	r.carry(p)
	for range 2 {
		r.must("payer", record.ChangeAll, "", `{"contracts":["p"],"filter":{"id":"p"},"renew":{"ends":"2027-01-31"}}`)
	}
	r.skipTo(5 * ledgerDay)
	if q := r.claim("p", `{"began":"2027-01-17","hours":60}`); q.Paid != 1000 {
		t.Errorf("a loss on the renewal's first day is %s", ledgerTell(q))
	}
}

func watched(p *stream.Policy) *stream.Policy {
	p.Watch = &stream.Watch{Every: accounts.MinEvery, Pace: accounts.MinEvery}
	return p
}

func TestOnePolicyThatNeedsAMoveBlindsNoWatch(t *testing.T) {
	t.Parallel()
	r := newCarried(t, payReadsParam)
	r.carry(watched(oldPolicy("amended", oldRevision(record.Create, -ledgerDay, endless, oldTerms, freshState), oldRevision(record.Amend, 0, endless, cutTerms, ""))))
	r.pass(10 * time.Second) // Its checks are asked on that one.
	r.carry(watched(oldPolicy("p")))
	r.reportFor(time.Minute, strikeAt(0))
	if r.paidOn("p") != 1000 || r.paidOn("amended") != 0 {
		t.Errorf("they were paid %d and %d, with %s", r.paidOn("p"), r.paidOn("amended"), r.findingOf("p"))
	}

	r.pass(10 * time.Minute)
	r.must("payer", record.Move, "amended", `{"params":{"cover":700},"propose":true}`)
	r.must("claimant", record.Move, "amended", `{"params":{"cover":700}}`)
	r.pass(30 * time.Second)
	if r.paidOn("amended") != 700 {
		t.Errorf("once it was moved, it was paid %d", r.paidOn("amended"))
	}
}

func TestAPolicyThatACancellationTakesToAnotherSubjectBlindsNoWatch(t *testing.T) {
	t.Parallel()
	r := newCarried(t)
	strays := oldPolicy("strays", oldRevision(record.Create, 0, endless, strings.Replace(oldTerms, "old", "other", 1), freshState), oldRevision(record.Amend, 2*ledgerDay, endless, oldTerms, ""))
	strays.Moves = []stream.Move{{Earlier: "replace", Template: "strike"}}
	r.carry(watched(strays))
	r.pass(10 * time.Second)
	r.carry(watched(oldPolicy("p")))
	r.must("payer", record.Cancel, "strays", `{"from":`+insuredAt(ledgerDay)+`}`)
	r.reportFor(time.Minute, strikeAt(0))
	if r.paidOn("p") != 1000 || r.paidOn("strays") != 1000 {
		t.Errorf("they were paid %d and %d, with %s", r.paidOn("p"), r.paidOn("strays"), r.findingOf("p"))
	}
}

func TestAPayerAloneCannotMoveAPolicyThatNeedsAMove(t *testing.T) {
	t.Parallel()
	r := newCarried(t, awardReadsText)
	r.carry(oldPolicy("p"), oldPolicy("booked", oldRevision(record.Create, ledgerDay, endless, oldTerms, freshState)))
	r.publish(2, "? params.payout", "? 0")
	r.wantRefused("payer", record.Move, "p", `{"template":"strike@2"}`, "must consent")
	r.wantRefused("payer", record.Move, "p", `{"template":"strike@2","earlier":"keep","propose":true}`, "write offer or replace")
	r.must("payer", record.Move, "booked", `{"template":"strike@2"}`)
}

func TestTheNoticeOfAMoveBarsNoCancellation(t *testing.T) {
	t.Parallel()
	r := newCarried(t, awardReadsText, paysOnce, undated)
	r.carry(oldPolicy("p"), oldPolicy("claimed"))
	r.wantNeedsMove(record.QuestionFor(accounts.Watcher, "p/needs_move"))
	r.wantNeedsMove(r.ask("claimed", "x"))
	r.must("payer", record.Cancel, "p", "{}")
	r.wantRefused("payer", record.Cancel, "claimed", "{}", "has had a question")
}

// settled adds to a policy the one incident that it has had a result on.
func settled(p *stream.Policy, began time.Duration, r stream.Result) *stream.Policy {
	at := founded.Add(began).Unix()
	if began == endless { // It pays once.
		at = 0
	}
	only := stream.Beginnings{Anchor: at, First: at, Last: at}
	r.Template, r.Args = "strike", []byte(`{"incident":"by-hand"}`)
	p.Incidents, p.Results = []stream.Incident{{Beginnings: only, Early: only, Late: only, Award: r.Award}}, []stream.Result{r}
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

func TestACarriedPolicyWithArrearsGetsWhatALaterLimitWithheld(t *testing.T) {
	known.Bug(t, "LEAD15", "and not 900")
	r := newCarried(t)
	cut := withPaid(oldRevision(record.Amend, -ledgerDay, endless, cutTerms, ""), 100)
	p := oldPolicy("p", oldRevision(record.Create, -9*ledgerDay, -ledgerDay, oldTerms, freshState), cut)
	p.Arrears = 1
	r.carry(settled(p, -20*time.Hour, stream.Result{Revision: 1, Answer: []byte(strikeAt(-20)), Award: 1000, Paid: 100}))
	r.skipTo(30 * ledgerDay)
	if q := r.claim("p", strikeAt(-30)); q.Paid != 900 {
		t.Errorf("it was paid %d, and not 900", q.Paid)
	}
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
	known.Bug(t, "UPG2", "was paid 1000 again")
	r, p := newCarried(t), settled(oldPolicy("p"), 0, stream.Result{Revision: 1, Answer: []byte(strikeAt(75)), Award: 1000, Paid: 1000})
	in := &p.Incidents[0]
	in.Last = founded.Add(72 * time.Hour).Unix()
	in.Early, in.Late, in.Edges[1] = in.Beginnings, in.Beginnings, in.Award
	r.carry(p)
	r.skipTo(30 * ledgerDay)
	if q := r.claim("p", strikeAt(75)); q.Paid != 0 {
		t.Errorf("the incident was paid %d again", q.Paid)
	}
}

package hall_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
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
	return r.carryAcceptedAt(r.hall.Now(), p, answer, ruling)
}

func (r removal) carryAcceptedAt(is certificate.Moment, p *stream.Policy, answer string, ruling stream.Ruling) record.QuestionID {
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
	r.unsealed = append(r.unsealed, r.hall.Now().Height)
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

func (r removal) wantTold(q *certificate.Question, why string) {
	r.t.Helper()
	if q == nil || q.Paid != 0 || !strings.Contains(q.Reason, why) {
		r.t.Errorf("the question is %s, and does not say %q", ledgerTell(q), why)
	}
}

func TestThePartiesAreToldOfAReplayThatRules2NeverMade(t *testing.T) {
	t.Parallel()
	r, p := newCarried(t, payReadsState), oldPolicy("p")
	p.Unsettled = true
	r.carry(p)
	r.wantTold(r.await(record.QuestionFor(accounts.Watcher, "p/needs_move"), time.Minute), "more may be owed")
	r.wantNeedsMove(r.ask("p", "x"))
	r.publish(2)
	r.must("payer", record.Move, "p", `{"template":"strike@2","propose":true}`)
	r.must("claimant", record.Move, "p", `{"template":"strike@2"}`)
	r.wantPaid(2, 0, 1000)
	if q := r.claim("p", strings.Replace(strikeAt(0), ":60", ":6", 1)); q.Status != certificate.Final {
		t.Errorf("after an offer that had consent, a short strike is %s", ledgerTell(q))
	}
}

func TestAnOfferThatNobodyConsentedToDeniesNoEarlierLoss(t *testing.T) {
	t.Parallel()
	r, p := newCarried(t, awardReadsText), oldPolicy("p", oldRevision(record.Create, -9*ledgerDay, endless, oldTerms, freshState))
	r.publish(2, "? params.payout", "? 0")
	moved := founded.Add(-ledgerDay).UnixMilli()
	p.Template, p.Moves = "strike@2", []stream.Move{{At: moved, From: moved, Earlier: "offer", Template: "strike", Params: [][]byte{[]byte(oldTerms)}}}
	r.carry(p)
	r.wantNeedsMove(record.QuestionFor(accounts.Watcher, "p/needs_move"))
	r.wantTold(r.tryClaim("p", strikeAt(-150)), "only offered")
	if q := r.claim("p", strikeAt(-1)); q.Status != certificate.Final {
		t.Errorf("a loss since the move is %s", ledgerTell(q))
	}
	r.publish(3)
	r.must("payer", record.Move, "p", `{"template":"strike@3","earlier":"replace","propose":true}`)
	r.must("claimant", record.Move, "p", `{"template":"strike@3","earlier":"replace"}`)
	r.wantPaid(3, -150, 1000)
}

// The old log runs on while the operators keep every API closed, and a quarantine keeps the answer from being final.
func TestAWindowThatRanOutBeforeAnUpgradeOpensAnew(t *testing.T) {
	t.Parallel()
	r := newCarried(t)
	r.pass(time.Second)
	accepted := r.hall.Now()
	r.pass(2 * time.Minute)
	upgraded := r.hall.Now()
	corrected := r.carryAcceptedAt(accepted, oldPolicy("p"), strikeAt(0), stream.Ruling{Award: 1000})
	unappealed := r.carryAcceptedAt(accepted, oldPolicy("q"), strikeAt(0), stream.Ruling{Award: 1000})
	r.reportFor(50*time.Second, strings.Replace(strikeAt(0), ":60", ":6", 1))
	r.alone = false
	r.must("payer", record.Appeal, corrected.String(), "")
	if q := r.await(corrected, 5*time.Minute); q == nil || q.Status != certificate.Final || q.Paid != 0 {
		t.Errorf("the claim whose report was corrected is %s", ledgerTell(q))
	}
	if q := r.await(unappealed, 5*time.Minute); q == nil || q.Paid != 1000 || q.Ended.Clock < upgraded.Clock+time.Minute {
		t.Errorf("the answer that nobody appealed is %s", ledgerTell(q))
	}
	r.wantExportable(r.await(corrected, 0))
	r.wantExportable(r.await(unappealed, 0))

	forged := *r.claim("p", strikeAt(0))
	forged.Reopen(forged.Accepted)
	if certificate.Verify(&forged, certificate.Context{Case: r.hall.Case(&forged), Roster: r.hall.RosterOf, Seal: sealOf}) == nil {
		t.Error("an answer that met no upgrade verifies with reopened windows")
	}
}

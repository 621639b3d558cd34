package hall_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

const strike = `name: strike
params: {feed: slug, payout: {type: int, min: 0}, cover: {type: int, min: 0}}
args: {incident: {type: slug, default: latest}}
sources: '["http://a.example/", "http://b.example/"].map(site, site + params.feed + "/" + args.incident)'
prompt: How long was the strike?
answer: {began: time, hours: {type: number, min: 0}}
equivalence: {began: {within: 2h}, hours: {within: 2}}
incident: {began: began, within: 72h}
award: 'answer.hours > 48.0 ? params.payout : 0'
limit: params.cover
state: {claims: {type: int, initial: 0}}
settle: {state: {claims: 'paid > 0 ? state.claims + 1 : state.claims'}}
`

// A removal is a stage with the policy "p" on the feed "old", which pays 1,000 for a strike and 3,500 in all. Thirty days have passed.
type removal struct{ *stage }

func newRemoval(t *testing.T, more ...string) removal {
	r := newStrikePolicy(t, more...)
	r.skipTo(30 * ledgerDay)
	return r
}

func newStrikePolicy(t *testing.T, more ...string) removal {
	t.Parallel()
	r := removal{newLedgerHall(t, 16)}
	r.alone = false
	r.must("payer", record.Publish, "", strike)
	r.create("strike", "p", `{"feed":"old","payout":1000,"cover":3500}`, more...)
	return r
}

// publish publishes a version of the template, with each old text replaced by the next.
func (r removal) publish(version int, oldNew ...string) {
	r.t.Helper()
	r.must("payer", record.Publish, "", fmt.Sprintf("version: %d\n%s", version, strings.NewReplacer(oldNew...).Replace(strike)))
}

func strikeAt(hour time.Duration) string {
	return fmt.Sprintf(`{"began":%s,"hours":60}`, insuredAt(hour*time.Hour))
}

// wantPaid claims for a strike under an edition, and checks the result's export too.
func (r removal) wantPaid(edition int, hour time.Duration, want int64) *certificate.Question {
	r.t.Helper()
	q := r.claimWith("p", fmt.Sprintf(`{"incident":"i%d","@edition":%d}`, r.keys, edition), strikeAt(hour))
	if q.Paid != want {
		r.t.Errorf("under edition %d, the strike of hour %d was paid %d (%s), want %d", edition, hour, q.Paid, q.Outcome().Ruling.Note, want)
	}
	r.wantExportable(q)
	return q
}

func (r removal) wantExportable(q *certificate.Question) {
	r.t.Helper()
	grounds := dossier.GroundsOf(r.hall, q)
	if err := certificate.Verify(q, certificate.Context{Case: must(grounds.CaseOf(q)), Roster: grounds.RosterOf, Seal: sealOf}); err != nil {
		r.t.Errorf("its export does not verify: %v", err)
	}
}

func (r removal) wantRefused(app string, kind record.Kind, subject, body, why string) {
	r.t.Helper()
	if refusal := r.offer(r.sign(app, kind, subject, body)); refusal == nil || !strings.Contains(refusal.Detail, why) {
		r.t.Errorf("%s %s got %v, want a refusal with %q", kind, body, refusal, why)
	}
}

func (r removal) policy(id string) *accounts.Contract { return r.hall.Books().Contract(id) }

func TestAMoveKeepsTheStateTheLimitAndThePaidIncidents(t *testing.T) {
	r := newRemoval(t)
	first := r.wantPaid(1, 10, 1000)
	sealed := new(dossier.Digester).Digest(r.hall, first)
	r.publish(2, "feed", "wire")
	r.must("payer", record.Move, "p", `{"template":"strike@2","params":{"wire":"new"}}`)
	r.wantPaid(2, 11, 0)
	if q := r.wantPaid(2, 200, 1000); q.Bound.Template != "strike@2" {
		t.Errorf("the result names %s", q.Bound.Template)
	}
	r.wantPaid(1, 200, 0)
	r.wantPaid(1, 400, 1000)
	r.skipTo(60 * ledgerDay)
	r.wantPaid(1, 1000, 0)
	r.wantPaid(2, 1000, 500)
	r.wantExportable(first)
	if state := string(r.policy("p").State(0)); state != `{"claims":4}` || new(dossier.Digester).Digest(r.hall, first) != sealed {
		t.Errorf("the state is %s, or the grounds of an earlier result have changed", state)
	}
}

func TestAPayerCannotMoveAwayFromALossThatHasBegun(t *testing.T) {
	for name, test := range map[string]struct {
		move  string
		first int64 // under the newest edition
	}{
		"by a meaner award":   {`{"template":"strike@2"}`, 1},
		"with no offer":       {`{"template":"strike@2","earlier":"keep"}`, 0},
		"by a smaller payout": {`{"params":{"feed":"new","payout":1,"cover":1}}`, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRemoval(t)
			r.publish(2, "? params.payout", "? 1")
			r.must("payer", record.Move, "p", test.move)
			r.wantPaid(2, 710, test.first)
			r.wantPaid(1, 710, 1000-test.first)
		})
	}
}

func TestAClaimantWhoKnowsNothingOfAMoveIsPaidAnEarlierLossInFull(t *testing.T) {
	for name, test := range map[string]struct {
		after     time.Duration
		ownSite   string
		paid      int64
		questions int
	}{
		"that the payer's site hides":   {ledgerDay, "nothing", 1000, 3},
		"a year later":                  {365 * ledgerDay, strikeAt(710), 1000, 3},
		"control, with a far later one": {365 * ledgerDay, strikeAt(5000), 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRemoval(t)
			r.publish(2, "? params.payout", "? 1")
			r.must("payer", record.Move, "p", `{"template":"strike@2"}`)
			r.must("payer", record.Move, "p", `{"params":{"feed":"own"}}`)
			r.skipTo(30*ledgerDay + test.after)
			r.mind = func(d kernel.Duty) conduct {
				return conduct{answer: []string{strikeAt(710), strikeAt(710), test.ownSite}[d.Asker.Edition.Moves]}
			}
			r.ask("p", "x")
			r.pass(time.Minute)
			if r.paidOn("p") != test.paid || len(r.ended) != test.questions {
				t.Errorf("%d questions paid %d", len(r.ended), r.paidOn("p"))
			}
		})
	}
}

func TestAnEditionWhoseCoverGoesByDaysLastsOutTheDay(t *testing.T) {
	r := newRemoval(t)
	r.publish(2, "began: time", "began: date", "{within: 2h}", "exact", "within: 72h", "within: 72h, zone: zone", "feed: slug", "feed: slug, zone: zone")
	r.create("strike@2", "q", `{"feed":"old","zone":"Asia/Tokyo","payout":1,"cover":1}`)
	r.wantRefused("payer", record.Move, "q", `{"params":{"zone":"UTC"}}`, "zone")
	r.must("payer", record.Move, "q", `{"params":{"feed":"new"}}`)
	if until := time.UnixMilli(r.policy("q").Edition(0).Until).UTC().Format(time.RFC3339); until != "2027-02-14T15:00:00Z" {
		t.Errorf("it lasts until %s", until)
	}
}

func TestAnOpenQuestionEndsUnderItsOwnEdition(t *testing.T) {
	r := newRemoval(t)
	r.publish(2, "? params.payout", "? 1", "feed", "wire")
	r.allAnswer(strikeAt(10))
	id := r.ask("p", "open")
	r.must("payer", record.Move, "p", `{"template":"strike@2","params":{"wire":"new","payout":5}}`)
	q := r.await(id, time.Minute)
	if q.Paid != 1000 || q.Bound.Template != "strike" {
		t.Errorf("it was paid %d under %s", q.Paid, q.Bound.Template)
	}
	r.wantExportable(q)
}

func TestALaterPartOfAnIncidentKeepsItsOldEdition(t *testing.T) {
	r := newRemoval(t)
	r.publish(2, "? params.payout", "? (answer.began > timestamp("+insuredAt(960*time.Hour)+") ? 2000 : 1000)")
	r.publish(3, "? params.payout", "? 1")
	r.must("payer", record.Move, "p", `{"template":"strike@2"}`)
	r.skipTo(40 * ledgerDay)
	r.wantPaid(2, 950, 1000)
	r.must("payer", record.Move, "p", `{"template":"strike@3"}`)
	r.skipTo(50 * ledgerDay)
	r.wantPaid(2, 990, 1000)
}

// The payer's own site invents a strike that is worth 1.
func TestAttackAnOfferedEditionInventsABeginning(t *testing.T) {
	offerOwnSite := func(r removal) {
		r.publish(2, "? params.payout", "? 1")
		r.must("payer", record.Move, "p", `{"template":"strike@2","params":{"feed":"own"}}`)
	}
	t.Run("under cheaper terms", func(t *testing.T) {
		r := newRemoval(t)
		r.must("payer", record.Amend, "p", `{"params":{"payout":3000}}`)
		r.skipTo(40 * ledgerDay)
		offerOwnSite(r)
		r.wantPaid(2, 700, 1)
		r.wantPaid(1, 750, 2999)
	})
	t.Run("between two true ones", func(t *testing.T) {
		r := newRemoval(t)
		offerOwnSite(r)
		r.wantPaid(2, 160, 1)
		r.wantPaid(1, 100, 999)
		r.wantPaid(2, 160, 0)
		r.wantPaid(1, 220, 1000)
	})
}

func TestOnlyTheClaimantsConsentWithdrawsAnEdition(t *testing.T) {
	r := newRemoval(t)
	const move = `"params":{"payout":700,"feed":"new"},"earlier":"replace"`
	r.wantRefused("payer", record.Move, "p", "{"+move+"}", "must consent")
	r.wantRefused("claimant", record.Move, "p", "{"+move+"}", "proposed no move")
	r.must("payer", record.Move, "p", "{"+move+`,"propose":true}`)
	r.wantPaid(1, 10, 1000)
	r.wantRefused("claimant", record.Move, "p", `{"params":{"payout":9000,"feed":"new"},"earlier":"replace"}`, "not the move that was proposed")
	r.must("claimant", record.Move, "p", `{"earlier":"replace","template":"strike@1","params":{"feed":"new","payout":700}}`)
	r.wantRefused("claimant", record.Ask, "p", `{"incident":"x","@edition":1}`, "has been replaced")
	r.wantRefused("claimant", record.Ask, "p", `{"incident":"x","@edition":3}`, "from 1 to 2")
	r.wantPaid(2, 200, 700)
}

func TestMovesThatAreRefused(t *testing.T) {
	r := newRemoval(t)
	for i, test := range [][3]string{
		{"within: 72h", "within: 96h", "incident.within"},
		{"limit:", "pays: every_time\nlimit:", "pays"},
		{"claims", "count", "the fields of state"},
		{"feed", "wire", "wire"},
		{"limit: params.cover", "limit: params.cover / 2", "no limit changes backward"},
		{"settle: {", "settle: {pay: 'state.claims > 0 ? 0 : award', ", "reads the state"},
	} {
		r.publish(i+2, test[0], test[1])
		r.wantRefused("payer", record.Move, "p", fmt.Sprintf(`{"template":"strike@%d"}`, i+2), test[2])
	}
	for body, why := range map[string]string{
		`{}`: "say what changes", `{"template":"nothing"}`: "publish it first", `{"params":[]}`: "JSON object", `{"params":{"colour":1}}`: "colour",
		`{"params":{"feed":"new"},"earlier":"all"}`: "offer, keep or replace", `{"params":{"feed":"new","payout":-1}}`: "payout",
	} {
		r.wantRefused("payer", record.Move, "p", body, why)
	}
	r.must("payer", record.Move, "p", `{"template":"strike","params":{"feed":"old","payout":1000}}`)
	if p := r.policy("p"); len(p.Moves) != 0 || len(p.History) != 1 {
		t.Errorf("the policy has changed: %+v", p)
	}
}

func TestAnExpiredPolicyIsMovedAndClaimedOn(t *testing.T) {
	r := newRemoval(t, `"cover":{"until":`+insuredAt(10*ledgerDay)+`}`)
	r.must("payer", record.Move, "p", `{"params":{"feed":"new"}}`)
	r.wantPaid(2, 10, 1000)
	r.wantPaid(2, 500, 0)
}

func TestAWatchFollowsAMoveAndClaimsOnlyWhatIsUnpaid(t *testing.T) {
	r := newRemoval(t, `"watch":{"every":"5s"}`)
	r.create("strike", "q", `{"feed":"old","payout":1000,"cover":3500}`, `"watch":{"every":"5s"}`, `"cover":{"from":`+insuredAt(0)+`}`)
	r.mind = func(d kernel.Duty) conduct {
		if d.Asker.Edition.Moves == 0 && d.Asker.Submission.App == accounts.Watcher {
			return conduct{answer: "nothing"}
		}
		return conduct{answer: strikeAt(10)}
	}
	r.wantPaid(1, 10, 1000)
	r.must("payer", record.ChangeAll, "", `{"contracts":["p","q"],"filter":{"params":{"feed":"old"}},"move":{"params":{"feed":"new"}}}`)
	r.pass(time.Minute)
	opened := map[[16]byte]uint64{r.policy("q").Watch.Subject: 1} // That of the old feed stays, and opens none.
	var watches, claims uint64
	for w := range r.hall.Books().Watches("payer", "") {
		watches, claims = watches+1, claims+w.Claims.Opened
		if w.Policies != 2 || w.Claims.Opened != opened[w.Subject] {
			t.Errorf("a watch has %d policies, and opened %d claims", w.Policies, w.Claims.Opened)
		}
	}
	if watches != 2 || claims != 1 {
		t.Errorf("%d watches opened %d claims", watches, claims)
	}
	if r.paidOn("p") != 1000 || r.paidOn("q") != 1000 {
		t.Errorf("they were paid %d and %d", r.paidOn("p"), r.paidOn("q"))
	}
}

func TestAChangeOfManyIsAllOrNoneAndCanBeRepeated(t *testing.T) {
	r := newRemoval(t)
	r.create("strike", "q", `{"feed":"other","payout":1000,"cover":3500}`)
	const both = `{"contracts":["p","q"],"filter":{"template":"strike@1"},`
	r.wantRefused("claimant", record.ChangeAll, "", both+`"cancel":{}}`, "not one of this application's")
	r.wantRefused("payer", record.ChangeAll, "", `{"contracts":["p","q"],"filter":{"params":{"feed":"old"}},"cancel":{}}`, `policy "q"`)
	r.wantRefused("payer", record.ChangeAll, "", `{"contracts":["p"],"filter":{},"cancel":{}}`, "give a template")
	r.wantRefused("payer", record.ChangeAll, "", both+`"cancel":{},"amend":{}}`, "exactly one")
	for _, change := range []string{
		`"amend":{"params":{"payout":5},"until":` + insuredAt(50*ledgerDay) + `}}`, `"renew":{"until":` + insuredAt(90*ledgerDay) + `}}`, `"cancel":{}}`,
	} {
		r.must("payer", record.ChangeAll, "", both+change)
		r.must("payer", record.ChangeAll, "", both+change)
	}
	if p, q := len(r.policy("p").History), len(r.policy("q").History); p != 4 || q != 4 {
		t.Errorf("they have %d and %d versions", p, q)
	}
}

func TestARetiredTemplateTakesNoMorePolicies(t *testing.T) {
	r := newRemoval(t)
	r.publish(2)
	r.wantRefused("claimant", record.Retire, "strike", "", "only payer")
	r.must("payer", record.Retire, "strike@1", "")
	r.wantRefused("payer", record.Create, "strike", `[{"id":"q","params":{"feed":"old","payout":1,"cover":1}}]`, "retired")
	r.wantPaid(1, 10, 1000)
	r.must("payer", record.Move, "p", `{"template":"strike@2"}`)
	r.wantRefused("payer", record.Move, "p", `{"template":"strike"}`, "retired")
}

func TestAPolicyThatTheRulesNoLongerTakeNeedsAMove(t *testing.T) {
	const params = `{"feed":"old","payout":1000,"cover":3500}`
	made := stream.Revision{Kind: record.Create, At: founded.UnixMilli(), From: founded.UnixMilli(), Until: 1 << 62, Params: []byte(params), State: []byte(`{"claims":0}`)}
	amended := stream.Revision{Kind: record.Amend, At: made.At + 1, From: made.From + 1, Until: made.Until, Params: []byte(strings.Replace(params, "3500", "4000", 1))}
	for why, oldNew := range map[string][]string{
		"select":     {"sources: '", "sources:\n- format: json\n  select: $..strike\n  data: '", "{type: slug, default: latest}", "slug"},
		"cause":      {"{began: time,", "{cause: text, began: time,", "equivalence: {", "equivalence: {cause: {principle: The same.}, ", "answer.hours > 48.0", `answer.cause != ""`},
		"settle.pay": {"limit: params.cover\n", "", "settle: {", "settle: {pay: 'math.least(award, params.cover - state.claims)', "},
	} {
		t.Run(why, func(t *testing.T) {
			t.Parallel()
			r := removal{newLedgerHall(t, 16)}
			for _, entry := range []stream.Entry{
				&stream.Template{Name: "strike", Owner: "payer", Source: []byte(strings.NewReplacer(oldNew...).Replace(strike))},
				&stream.Policy{ID: "p", Template: "strike", Owner: "payer", Askers: []string{"claimant"}, History: []stream.Revision{made, amended}},
			} {
				if err := r.hall.Books().Load(entry); err != nil {
					t.Fatal(err)
				}
			}
			r.skipTo(30 * ledgerDay)
			r.allAnswer(strikeAt(10))
			for _, id := range []record.QuestionID{r.ask("p", "x"), record.QuestionFor(accounts.Watcher, "p/needs_move")} {
				q := r.await(id, time.Second)
				if q == nil || q.Cause != certificate.NeedsMove || !strings.Contains(q.Reason, why) {
					t.Fatalf("the question is %+v", q)
				}
				r.wantExportable(q)
			}
			r.publish(2)
			r.must("payer", record.Move, "p", `{"template":"strike@2","propose":true}`)
			if r.policy("p").Proposal != nil {
				r.must("claimant", record.Move, "p", `{"template":"strike@2"}`)
			}
			r.wantPaid(2, 10, 1000)
		})
	}
}

func TestArrearsFromBeforeAnUpgradeAreShownAndNeverPaid(t *testing.T) {
	made := stream.Revision{
		Kind: record.Create, At: founded.UnixMilli(), From: founded.UnixMilli(), Until: 1 << 62,
		Params: []byte(`{"feed":"old","payout":1000,"cover":3500}`), State: []byte(`{"claims":0}`),
	}
	r := removal{newLedgerHall(t, 16)}
	for _, entry := range []stream.Entry{
		&stream.Template{Name: "strike", Owner: "payer", Source: []byte(strike)},
		&stream.Policy{ID: "p", Template: "strike", Owner: "payer", Askers: []string{"claimant"}, History: []stream.Revision{made}, Arrears: 70},
	} {
		if err := r.hall.Books().Load(entry); err != nil {
			t.Fatal(err)
		}
	}
	r.skipTo(30 * ledgerDay)
	r.wantPaid(1, 10, 1000)
	if owed := r.policy("p").Owed; owed != 70 {
		t.Errorf("the policy shows %d as owed, and not 70", owed)
	}
}

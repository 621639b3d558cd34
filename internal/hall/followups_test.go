package hall_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	byIncident    = "incident: {began: began, within: 72h}"
	namedAdjuster = `"adjuster":"adjuster"`
	strikeTerms   = `{"feed":"old","payout":1000,"cover":3500}`
)

// newAftermath is [newRemoval] with an adjuster, on a template that has each old text replaced by the next.
func newAftermath(t *testing.T, oldNew ...string) removal {
	t.Parallel()
	r := removal{newLedgerHall(t, 16, func(cfg *hall.Config) {
		cfg.Patience, cfg.Applications = 20*time.Second, []record.Application{{Name: "adjuster", Allowance: 100}, {Name: "stranger"}}
	})}
	r.alone = false
	r.must("payer", record.Publish, "", strike)
	r.publish(2, oldNew...)
	r.create("strike@2", "p", strikeTerms, namedAdjuster)
	r.skipTo(30 * ledgerDay)
	return r
}

// end waits for a question's result, and checks its export.
func (r removal) end(id record.QuestionID, status certificate.Status, paid int64) *certificate.Question {
	r.t.Helper()
	q := r.await(id, 10*time.Minute)
	if q == nil {
		r.t.Fatal("the question has not ended")
	} else if q.Status != status || q.Paid != paid {
		r.t.Fatalf("it is %s and paid %d (%s%s), want %s and %d", q.Status, q.Paid, q.Note, q.Reason, status, paid)
	}
	r.wantExportable(q)
	return q
}

// lost has an application ask while the sources are down.
func (r removal) lost(app string) record.QuestionID {
	r.t.Helper()
	r.allAnswer("no-pages")
	return r.end(r.must(app, record.Ask, "p", "{}"), certificate.Undetermined, 0).ID
}

func retryOf(id record.QuestionID) string { return fmt.Sprintf(`{"@retry_of":%q}`, id) }

func (r removal) retry(app string, id record.QuestionID, sites string) record.QuestionID {
	r.t.Helper()
	r.allAnswer(sites)
	return r.must(app, record.Ask, "p", retryOf(id))
}

func (r removal) rulingOf(id record.QuestionID, answer string) string {
	return fmt.Sprintf(`{"@ruling_of":%q,"@version":%d,"@answer":%s}`, id, len(r.policy("p").History), answer)
}

func (r removal) adjust(id record.QuestionID, answer string) record.QuestionID {
	r.t.Helper()
	return r.must("adjuster", record.Ask, "p", r.rulingOf(id, answer))
}

func (r removal) followUps(id record.QuestionID) accounts.FollowUps {
	return r.hall.Books().FollowUps(id.String())
}

func (r removal) unresolved() (ids []record.QuestionID) {
	for id := range r.ended {
		if r.followUps(id).Unresolved {
			ids = append(ids, id)
		}
	}
	return ids
}

func strikeOf(hours int, at time.Duration) string {
	return fmt.Sprintf(`{"began":%s,"hours":%d}`, insuredAt(at*time.Hour), hours)
}

func TestARetryKeepsItsClaimThroughAMoveAnAmendmentAndTheEndOfCover(t *testing.T) {
	r := newAftermath(t)
	r.allAnswer("no-pages")
	claim := r.sign("claimant", record.Ask, "p", `{"incident":"march"}`)
	claim.Metadata, claim.Links = []byte(`{"file":12345678901234567890}`), []string{"http://a.example/news"}
	r.mustTake(claim)
	first := r.end(record.QuestionFor(claim.App, claim.Key), certificate.Undetermined, 0)
	second := r.end(r.retry("payer", first.ID, "no-pages"), certificate.Undetermined, 0)
	if !slices.Equal(r.unresolved(), []record.QuestionID{second.ID}) || r.followUps(first.ID).Retry != second.ID.String() {
		t.Fatalf("unresolved: %v; the first has %+v", r.unresolved(), r.followUps(first.ID))
	}
	r.wantRefused("claimant", record.Ask, "p", retryOf(first.ID), "retried already")

	r.must("payer", record.Move, "p", `{"params":{"feed":"new","payout":1}}`)
	r.must("payer", record.Cancel, "p", `{}`)
	r.skipTo(100 * ledgerDay)
	r.mind = func(d kernel.Duty) conduct {
		return conduct{answer: []string{"no-pages", strikeAt(700)}[d.Asker.Edition.Moves]}
	}
	third := r.end(r.retry("payer", second.ID, ""), certificate.Final, 1000)
	tie, s := record.TieIn(third.Submission.Args), third.Submission
	if tie.Claim != first.ID.String() || tie.AsOf != first.Asked.Unix || ledgerIncident(third) != "march" || string(s.Metadata) != string(claim.Metadata) || !slices.Equal(s.Links, claim.Links) {
		t.Errorf("the retry has %s, %s and %v", s.Args, s.Metadata, s.Links)
	}
	r.end(record.QuestionFor(accounts.Watcher, third.ID.String()+"/edition-1"), certificate.Undetermined, 0)
	if left := r.unresolved(); left != nil {
		t.Errorf("%v are unresolved", left)
	}
}

func TestARetryIsAsOfItsClaim(t *testing.T) {
	t.Run("where cover goes by the time of asking", func(t *testing.T) {
		r := newAftermath(t, byIncident, everyTime)
		soon, late := r.lost("claimant"), r.lost("claimant")
		r.must("payer", record.Cancel, "p", `{}`)
		r.skipTo(50 * ledgerDay)
		r.end(r.retry("claimant", soon, strikeAt(700)), certificate.Final, 1000)
		r.end(r.ask("p", "latest"), certificate.Final, 0)
		r.skipTo(61 * ledgerDay)
		r.wantRefused("claimant", record.Ask, "p", retryOf(late), "only its payer")
		r.end(r.retry("payer", late, strikeAt(700)), certificate.Final, 1000)
	})
	t.Run("so a deadline that has passed since denies nothing", func(t *testing.T) {
		r := newAftermath(t, byIncident, fmt.Sprintf("pays: once\ndeadline: {at: 'timestamp(%s)', answer: %s}", insuredAt(40*ledgerDay), strikeOf(0, 1)))
		old := r.lost("claimant")
		r.skipTo(50 * ledgerDay)
		silent := r.end(r.retry("payer", old, "nothing"), certificate.Final, 0)
		if answer := string(silent.Outcome().Answer); answer != `{"inconclusive":"too_early"}` {
			t.Errorf("silence gave %s", answer)
		}
		r.end(r.retry("claimant", silent.ID, strikeAt(700)), certificate.Final, 1000)
	})
	t.Run("and a payer cannot spend it on silence past a deadline", func(t *testing.T) {
		r := newAftermath(t, byIncident, fmt.Sprintf("%sdeadline: {at: 'timestamp(%s)', answer: %s}", everyTime, insuredAt(ledgerDay), strikeOf(0, 1)))
		old := r.lost("claimant")
		r.wantRefused("claimant", record.Ask, "p", retryOf(r.claimWith("p", "{}", "nothing").ID), "no question on this policy")
		r.must("payer", record.Cancel, "p", `{}`)
		silent := r.end(r.retry("payer", old, "nothing"), certificate.Final, 0)
		r.end(r.retry("claimant", silent.ID, strikeAt(700)), certificate.Final, 1000)
	})
	t.Run("so it cannot be kept for a later loss", func(t *testing.T) {
		r := newAftermath(t)
		old := r.lost("claimant")
		r.skipTo(50 * ledgerDay)
		r.end(r.retry("claimant", old, strikeAt(1000)), certificate.Final, 0)
	})
}

func TestAPayerCannotRetryAClaimOnItsOwnSite(t *testing.T) {
	for _, earlier := range []string{"offer", "keep"} {
		t.Run(earlier, func(t *testing.T) {
			r := newAftermath(t)
			old := r.lost("claimant")
			r.must("payer", record.Move, "p", fmt.Sprintf(`{"params":{"feed":"own"},"earlier":%q}`, earlier))
			r.skipTo(200 * ledgerDay)
			r.mind = func(d kernel.Duty) conduct {
				return conduct{answer: []string{strikeAt(700), "nothing"}[d.Asker.Edition.Moves]}
			}
			r.retry("payer", old, "")
			if r.run(time.Minute); r.paidOn("p") != 1000 {
				t.Errorf("it paid %d", r.paidOn("p"))
			}
		})
	}
}

func TestAClaimIsPaidOnceHoweverItIsFollowed(t *testing.T) {
	for _, pays := range []string{byIncident, everyTime, "pays: once"} {
		t.Run(pays, func(t *testing.T) {
			r := newAftermath(t, byIncident, pays)
			first := r.lost("claimant")
			second := r.end(r.retry("claimant", first, "no-pages"), certificate.Undetermined, 0).ID
			for _, id := range []record.QuestionID{r.retry("claimant", second, strikeAt(700)), r.adjust(first, strikeAt(701)), r.adjust(second, strikeAt(699))} {
				r.wantExportable(r.await(id, time.Minute))
			}
			if r.paidOn("p") != 1000 || len(r.final) != 3 {
				t.Errorf("%d results paid %d", len(r.final), r.paidOn("p"))
			}
		})
	}
}

func TestAClaimIsPaidOnceThoughItsFollowUpsDateItApart(t *testing.T) {
	r := newAftermath(t)
	ruledFirst, retriedFirst := r.lost("claimant"), r.lost("claimant")
	r.end(r.adjust(ruledFirst, strikeAt(100)), certificate.Final, 1000)
	r.end(r.retry("payer", ruledFirst, strikeAt(300)), certificate.Final, 0)
	r.end(r.retry("claimant", retriedFirst, strikeAt(500)), certificate.Final, 1000)
	r.end(r.adjust(retriedFirst, strikeAt(700)), certificate.Final, 0)
	r.wantPaid(1, 300, 1000) // If that was a loss of its own, the payer's retry has not used it up.
}

func TestARulingNeitherDeniesNorShrinksAClaim(t *testing.T) {
	for _, pays := range []string{byIncident, everyTime} {
		for hours, ruled := range map[int]int64{1: 0, 50: 500} {
			t.Run(fmt.Sprint(pays, hours), func(t *testing.T) {
				r := newAftermath(t, byIncident, pays, "? params.payout", "? int(answer.hours) * 10",
					"settle: {state: {claims: 'paid > 0", "settle: {pay: 'state.claims > 0 ? 0 : award', state: {claims: 'award == 0")
				old := r.lost("claimant")
				r.must("payer", record.Cancel, "p", `{}`)
				r.end(r.adjust(old, strikeOf(hours, 700)), certificate.Final, ruled)
				r.end(r.retry("claimant", old, strikeOf(90, 700)), certificate.Final, 900-ruled)
			})
		}
	}
}

func TestAnInventedBeginningCostsAClaimantNothing(t *testing.T) {
	t.Run("between two losses", func(t *testing.T) {
		r := newAftermath(t)
		r.end(r.adjust(r.lost("payer"), strikeAt(160)), certificate.Final, 1000)
		r.wantPaid(1, 100, 0)
		r.wantPaid(1, 220, 1000)
	})
	t.Run("under cheaper terms", func(t *testing.T) {
		r := newAftermath(t)
		old := r.lost("payer")
		r.must("payer", record.Amend, "p", `{"params":{"payout":3000}}`)
		r.skipTo(40 * ledgerDay)
		r.end(r.adjust(old, strikeAt(710)), certificate.Final, 1000)
		r.wantPaid(1, 740, 2000)
	})
}

func TestARulingIsHeldToTheCoverAndTheLimit(t *testing.T) {
	r := newAftermath(t)
	r.wantPaid(1, 10, 1000)
	for _, step := range [][2]int64{{-100, 0}, {12, 0}, {200, 1000}, {300, 1000}, {400, 500}, {500, 0}} {
		q := r.end(r.adjust(r.lost("claimant"), strikeAt(time.Duration(step[0]))), certificate.Final, step[1])
		if !q.IsAdjusted() || q.Notes()[:8] != "adjusted" || q.Ended.Clock < q.Asked.Clock+q.Limits.Window {
			t.Errorf("it has the notes %q, and ended after %v", q.Notes(), q.Ended.Clock-q.Asked.Clock)
		}
	}
	if left := r.unresolved(); left != nil {
		t.Errorf("%v are unresolved", left)
	}
}

func TestOnlyAConclusiveReportOverturnsARuling(t *testing.T) {
	deadline := fmt.Sprintf("%s\ndeadline: {at: 'timestamp(%s)', answer: %s}", byIncident, insuredAt(ledgerDay), strikeOf(0, 700))
	for name, test := range map[string]struct {
		ruled     int
		appellant string
		sites     string
		paid      int64
		stands    bool
	}{
		"the sites are down":            {60, "payer", "no-pages", 1000, true},
		"they conflict":                 {60, "payer", "conflict", 1000, true},
		"they are silent at a deadline": {60, "payer", "nothing", 1000, true},
		"they are vague":                {60, "payer", fmt.Sprintf(`{"began":%s,"hours":{"at_least":20}}`, insuredAt(700*time.Hour)), 1000, true},
		"they divide the validators":    {60, "payer", "", 1000, true},
		"they give only a lower bound":  {150, "payer", fmt.Sprintf(`{"began":%s,"hours":{"at_least":50}}`, insuredAt(700*time.Hour)), 2000, true},
		"the contract fails on them":    {60, "payer", strikeOf(5, 700), 1000, true},
		"they bear it out":              {60, "payer", strikeAt(700), 1000, true},
		"they deny it":                  {60, "payer", strikeOf(20, 700), 0, false},
		"they state the deadline's no":  {60, "payer", strikeOf(0, 700), 0, false},
		"they show a loss":              {20, "claimant", strikeAt(700), 1000, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newAftermath(t, byIncident, deadline, "? params.payout : 0", "? params.payout * (answer.hours > 100.0 ? 2 : 1) : 0 / (answer.hours == 5.0 ? 0 : 1)")
			id := r.adjust(r.lost("claimant"), strikeOf(test.ruled, 700))
			if r.allAnswer(test.sites); test.sites == "" {
				r.mind = func(d kernel.Duty) conduct { return conduct{answer: strikeOf(10+20*int(d.To%2), 700)} }
			}
			for appeals := 0; r.ended[id] == nil && appeals < 2; appeals++ {
				r.must(test.appellant, record.Appeal, id.String(), "")
				for i := 0; i < 1000 && r.ended[id] == nil && r.hall.Record(id).Disputed(); i++ {
					r.block()
				}
			}
			q := r.end(id, certificate.Final, test.paid)
			if q.IsAdjusted() != test.stands || q.Sure == test.stands {
				t.Errorf("it has the notes %q, and sure is %t", q.Notes(), q.Sure)
			}
		})
	}
}

func TestARulingWaitsForItsTurnAndOnTheShelf(t *testing.T) {
	r := newAftermath(t, byIncident, byIncident+"\norder: submission\nappeal_window: 4m")
	old := r.lost("claimant")
	ahead := r.must("claimant", record.Ask, "p", "{}")
	id := r.adjust(old, strikeAt(700))
	if status := r.hall.Record(id).Status; status != certificate.Pending {
		t.Errorf("behind a question that has no answer, it is %s", status)
	}
	r.end(ahead, certificate.Undetermined, 0)
	r.run(time.Minute)
	r.must("payer", record.Appeal, id.String(), "")
	r.end(id, certificate.Final, 1000)
}

func TestNeitherATextNorALinkThatIsDownVoidsARuling(t *testing.T) {
	withCause := func(cause string) string { return fmt.Sprintf(`{"cause":%q,%s`, cause, strikeAt(700)[1:]) }
	for name, mind := range map[string]func(kernel.Duty) conduct{
		"the same text": func(kernel.Duty) conduct { return conduct{answer: withCause("pay")} },
		"another text":  func(kernel.Duty) conduct { return conduct{answer: withCause("hours")} },
		"a link":        func(kernel.Duty) conduct { return conduct{answer: "nothing", without: contract.LinkMissing} },
		"a link that divides": func(d kernel.Duty) conduct {
			return []conduct{{answer: withCause("pay"), without: contract.LinkMissing}, {answer: "conflict"}}[d.To%2]
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newAftermath(t, "answer: {", "answer: {cause: text, ", "equivalence: {", "equivalence: {cause: {principle: They name the same cause.}, ")
			id := r.adjust(r.lost("claimant"), withCause("pay"))
			r.mind = mind
			r.must("payer", record.Appeal, id.String(), "")
			r.end(id, certificate.Final, 1000)
		})
	}
}

func TestAPayerCannotMoveARulingToItsOwnSiteOrTerms(t *testing.T) {
	r := newAftermath(t)
	old := r.lost("claimant")
	r.publish(3, "? params.payout", "? 1")
	r.must("payer", record.Move, "p", `{"template":"strike@3","params":{"feed":"own"}}`)
	r.mind = func(d kernel.Duty) conduct {
		return conduct{answer: []string{"no-pages", strikeOf(1, 700)}[d.Asker.Edition.Moves]}
	}
	r.end(r.retry("payer", old, ""), certificate.Final, 0)
	id := r.adjust(old, strikeAt(700))
	r.must("payer", record.Appeal, id.String(), "")
	r.end(id, certificate.Final, 1000)
}

func TestWhoMayFollowWhat(t *testing.T) {
	r := newAftermath(t)
	r.create("strike", "other", strikeTerms)
	paid, old := r.wantPaid(1, 10, 1000).ID, r.lost("claimant")
	early, conflict := r.claimWith("p", "{}", "nothing").ID, r.claimWith("p", "{}", "conflict").ID
	ruling := r.rulingOf(old, strikeAt(700))
	for _, test := range [][4]string{
		{"stranger", "p", retryOf(old), "among its parties"},
		{"adjuster", "p", retryOf(old), "who may ask"},
		{"adjuster", "p", "{}", "who may ask"},
		{"payer", "p", ruling, "only the policy's adjuster"},
		{"claimant", "p", ruling, "only the policy's adjuster"},
		{"payer", "other", ruling, "has no adjuster"},
		{"payer", "other", retryOf(old), "no question on this policy"},
		{"payer", "p", retryOf(paid), "no question on this policy"},
		{"adjuster", "p", r.rulingOf(paid, strikeAt(700)), "no question on this policy"},
		{"claimant", "p", retryOf(early), "only too early"},
		{"claimant", "p", `{"@as_of":1}`, "@retry_of alone"},
		{"claimant", "p", `{"\u0040as_of":1}`, "as_of"},
		{"claimant", "p", `{"@retry_of":5}`, "are ids"},
		{"claimant", "p", `{"@retry_of":"x"}`, "not a question's id"},
		{"claimant", "p", `{"incident":"x",` + retryOf(old)[1:], "@retry_of alone"},
		{"claimant", "p", `{"@answer":{},` + retryOf(old)[1:], "@retry_of alone"},
		{"adjuster", "p", r.rulingOf(old, `{"award":5}`), "award"},
		{"adjuster", "p", r.rulingOf(old, `null`), "answer"},
		{"adjuster", "p", r.rulingOf(old, `{"inconclusive":"too_early"}`), "would settle nothing"},
		{"adjuster", "p", r.rulingOf(old, strikeAt(900)), "began after asked"},
	} {
		r.wantRefused(test[0], record.Ask, test[1], test[2], test[3])
	}
	r.wantRefused("payer", record.AskAll, "p", ruling, "@")
	r.wantRefused("payer", record.Watch, "p", `{"every":"1m","args":{"@as_of":1}}`, "@")
	r.must("payer", record.Amend, "p", `{"params":{"payout":1}}`)
	r.wantRefused("adjuster", record.Ask, "p", ruling, "at version 2")
	id := r.adjust(old, strikeAt(700))
	r.wantRefused("adjuster", record.Ask, "p", r.rulingOf(old, strikeAt(500)), "has had its ruling")
	r.wantRefused("adjuster", record.Appeal, id.String(), "", "who may appeal")
	r.end(id, certificate.Final, 1000)
	r.end(r.adjust(early, strikeAt(500)), certificate.Final, 1000)
	r.end(r.adjust(conflict, strikeAt(300)), certificate.Final, 500)

	r.skipTo(400 * ledgerDay)
	r.run(2 * time.Second)
	r.wantRefused("payer", record.Ask, "p", retryOf(old), "within a year")
}

func TestAnAdjusterIsNamedLaterOnlyWithEveryClaimantsConsent(t *testing.T) {
	r := newAftermath(t)
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey)
	r.create("strike", "b-asker", strikeTerms)
	r.create("strike", "b-both", strikeTerms, fmt.Sprintf(`"holder":"%x"`, []byte(key)))
	r.must("payer", record.Create, "strike", `[{"id":"b-none","params":`+strikeTerms+`}]`)
	wantNamed := func(want ...string) {
		t.Helper()
		named := slices.DeleteFunc([]string{"b-asker", "b-both", "b-none"}, func(id string) bool { return r.policy(id).Adjuster == "" })
		if !slices.Equal(named, want) {
			t.Fatalf("%v have an adjuster, want %v", named, want)
		}
	}
	const naming, all = "{" + namedAdjuster + "}", `{"contracts":[%s],"filter":{"prefix":"b-"},"move":{` + namedAdjuster + `,"propose":true}}`
	r.wantRefused("payer", record.Move, "b-asker", naming, "must consent")
	r.wantRefused("claimant", record.Move, "b-asker", naming, "proposed no move")
	r.wantRefused("claimant", record.ChangeAll, "", fmt.Sprintf(all, `"b-asker"`), "proposed no move")
	r.wantRefused("claimant", record.ChangeAll, "", fmt.Sprintf(all, `"b-none"`), "not one of this application's")
	r.wantRefused("payer", record.Move, "p", `{"adjuster":"stranger"}`, "must consent")
	r.wantRefused("payer", record.Move, "b-asker", `{"adjuster":"nobody","propose":true}`, "enrol it")
	r.wantRefused("payer", record.Move, "b-asker", `{"adjuster":"payer","propose":true}`, "payer cannot be")
	r.wantRefused("payer", record.Create, "strike", `[{"id":"own","askers":["claimant"],"adjuster":"payer","params":`+strikeTerms+`}]`, "payer cannot be")

	r.must("payer", record.ChangeAll, "", fmt.Sprintf(all, `"b-asker","b-both","b-none"`))
	wantNamed("b-none")
	r.must("payer", record.Move, "b-both", `{"params":{"feed":"new"}}`)
	r.wantRefused("claimant", record.Move, "b-asker", `{"adjuster":"stranger"}`, "not the move that was proposed")
	for range 2 {
		r.must("claimant", record.ChangeAll, "", fmt.Sprintf(all, `"b-asker","b-both"`))
		wantNamed("b-asker", "b-none")
	}
	for range 2 {
		consent := r.sign(record.HolderName(key), record.Move, "b-both", naming)
		consent.Signer = record.KeyIDOf(key)
		r.mustTake(consent)
	}
	wantNamed("b-asker", "b-both", "b-none")
	if c := r.policy("b-asker"); c.Moves != nil || c.Proposal != nil {
		t.Errorf("naming left %+v", c)
	}
}

func TestAWatchsClaimIsFollowedAndPaidOnce(t *testing.T) {
	r := newAftermath(t)
	r.mind = func(d kernel.Duty) conduct {
		if d.Asker.Limits.Check {
			return conduct{answer: strikeAt(700)}
		}
		return r.conduct[d.To]
	}
	r.allAnswer("no-pages")
	r.must("payer", record.Watch, "p", `{"every":"10s"}`)
	r.run(2 * time.Minute)
	claims := r.unresolved()
	if claims == nil {
		t.Fatal("no claim of the watch's is unresolved")
	}
	r.end(r.adjust(claims[0], strikeAt(701)), certificate.Final, 1000)
	r.run(time.Minute)
	for _, id := range append(r.unresolved(), claims[0]) {
		r.end(r.retry("claimant", id, strikeAt(700)), certificate.Final, 0)
	}
	if r.run(time.Minute); r.paidOn("p") != 1000 || r.unresolved() != nil || r.hall.Open() > 0 {
		t.Errorf("it paid %d, and left %v unresolved and %d open", r.paidOn("p"), r.unresolved(), r.hall.Open())
	}
}

func TestVerifyHoldsARulingToWhatWasSigned(t *testing.T) {
	r := newAftermath(t)
	counted := r.wantPaid(1, 10, 1000)
	ruled := r.end(r.adjust(r.lost("claimant"), strikeOf(20, 700)), certificate.Final, 0)
	for name, forge := range map[string]func(q *certificate.Question){
		"a sum":          func(q *certificate.Question) { q.Rounds[0].Ruling.Award, q.Paid = 1000, 1000 },
		"another answer": func(q *certificate.Question) { q.Rounds[0].Answer = []byte(strikeOf(21, 700)) },
		"no ruling":      func(q *certificate.Question) { q.Submission.Args = counted.Submission.Args },
		"no window":      func(q *certificate.Question) { q.Ended = q.Accepted },
	} {
		q := *ruled
		q.Rounds = slices.Clone(q.Rounds)
		forge(&q)
		if certificate.Verify(&q, certificate.Context{Case: r.hall.Case(&q), Roster: r.hall.RosterOf, Seal: sealOf}) == nil {
			t.Errorf("a record with %s passes", name)
		}
	}
}

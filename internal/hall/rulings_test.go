package hall_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// An adjusted is a [removal] whose policy has the adjuster "surveyor". Thirty days have passed, which is hour 720.
type adjusted struct{ removal }

func withSurveyors(cfg *hall.Config) {
	noBench(cfg)
	cfg.Patience = 20 * time.Second
	cfg.Applications = []record.Application{{Name: "surveyor"}, {Name: "other"}}
}

// newAdjusted takes the changes to make to the template, each old text before its new one.
func newAdjusted(t *testing.T, oldNew ...string) adjusted {
	t.Parallel()
	a := adjusted{removal{newLedgerHall(t, 16, withSurveyors)}}
	a.alone = false
	a.must("payer", record.Publish, "", strings.NewReplacer(oldNew...).Replace(strike))
	a.create("strike", "p", `{"feed":"old","payout":1000,"cover":3500}`, `"adjuster":"surveyor"`, `"cover":{"ends":"+100d"}`)
	a.skipTo(30 * ledgerDay)
	return a
}

func resultOf(q *certificate.Question) *client.Question {
	return new(client.Sealed(new(view.Result(q, record.Digest{}))))
}

// unresolved makes a claim of which every validator reads the same.
func (a adjusted) unresolved(report string) *certificate.Question {
	a.t.Helper()
	a.allAnswer(report)
	q := a.await(a.ask("p", fmt.Sprint("i", a.keys)), 5*time.Minute)
	if q == nil || resultOf(q).Outcome != client.OutcomeUnresolved {
		a.t.Fatalf("the claim is %s", ledgerTell(q))
	}
	return q
}

func rulingOn(claim *certificate.Question, answer string) string {
	var args map[string]any
	rest, earlier := record.CutAdjustment(claim.Submission.Args)
	_ = json.Unmarshal(rest, &args)
	given := record.Adjustment{Claim: claim.ID.String(), AskedAt: record.Instant(claim.Asked.Unix), Answer: []byte(answer)}
	if earlier != nil {
		given.AskedAt = earlier.AskedAt
	}
	args[record.RulingArg] = given
	return string(must(json.Marshal(args)))
}

func (a adjusted) rule(claim *certificate.Question, answer string) record.QuestionID {
	a.t.Helper()
	return a.must("surveyor", record.Ask, "p", rulingOn(claim, answer))
}

// wantRuled waits for a ruling to be final. isAdjusters says whose answer it should then have.
func (a adjusted) wantRuled(id record.QuestionID, paid int64, isAdjusters bool) *certificate.Question {
	a.t.Helper()
	q := a.await(id, 5*time.Minute)
	if q == nil || q.Status != certificate.Final || q.Paid != paid || resultOf(q).IsAdjusted() != isAdjusters {
		a.t.Fatalf("the ruling is %s; want %d paid, on the adjuster's word: %t", ledgerTell(q), paid, isAdjusters)
	}
	a.wantExportable(q)
	view.Summary(view.Record(q, a.hall.Case(q)), a.hall.Case(q), q.Edition, nil, "")
	return q
}

func (a adjusted) agreeOn(move string) {
	a.t.Helper()
	a.must("payer", record.Move, "p", `{"propose":true,`+move+`}`)
	a.must("claimant", record.Move, "p", `{`+move+`}`)
}

func dateOf(claim *certificate.Question, hour time.Duration) string {
	return fmt.Sprintf(`"loss":{"claim":%q,"began":%s}`, claim.ID, insuredAt(hour*time.Hour))
}

func TestARulingPaysEachKindOfUnresolvedClaim(t *testing.T) {
	for name, report := range map[string]string{
		"the sites are down":    "no-pages",
		"nothing is reported":   "nothing",
		"the sources conflict":  "conflict",
		"the figure is vague":   fmt.Sprintf(`{"began":%s,"hours":{"at_least":24,"at_most":96}}`, insuredAt(600*time.Hour)),
		"it may be before hour": strikeBetween(-200, 650),
	} {
		t.Run(name, func(t *testing.T) {
			a := newAdjusted(t)
			q := a.wantRuled(a.rule(a.unresolved(report), strikeOn(600, 60)), 1000, true)
			if result := resultOf(q); result.Outcome != client.OutcomeAwarded || len(q.Rounds) != 1 || q.Sure {
				t.Errorf("its outcome is %s, after %d rounds", result.Outcome, len(q.Rounds))
			}
			a.wantPaid(1, 600, 0)
		})
	}
}

// The loss began at hour 600. It has two unresolved claims, whose rulings misdate it each way, and a true claim.
func TestNoOrderOfRulingsAndClaimsPaysALossTwice(t *testing.T) {
	for _, order := range []string{"abc", "acb", "bac", "bca", "cab", "cba"} {
		for _, together := range []bool{false, true} {
			t.Run(fmt.Sprint(order, together), func(t *testing.T) {
				a := newAdjusted(t)
				first, second := a.unresolved("no-pages"), a.unresolved("conflict")
				a.allAnswer(strikeAt(600))
				for _, step := range order {
					id := map[rune]func() record.QuestionID{
						'a': func() record.QuestionID { return a.rule(first, strikeAt(300)) },
						'b': func() record.QuestionID { return a.rule(second, strikeAt(700)) },
						'c': func() record.QuestionID { return a.ask("p", "true") },
					}[step]()
					if !together {
						a.await(id, time.Minute)
					}
				}
				a.pass(30 * time.Second)
				if a.wantInAll(1000); a.hall.Open() > 0 {
					t.Error("a question is still open")
				}
			})
		}
	}
}

func TestARulingBringsOnlyTheRestOfAClaimThatWasPaidInPart(t *testing.T) {
	a := newAdjusted(t, "answer.hours > 48.0 ?", "answer.hours > 96.0 ? 2 * params.payout : answer.hours > 48.0 ?")
	a.wantPaid(1, 100, 1000)
	claim := a.unresolved(fmt.Sprintf(`{"began":%s,"hours":{"over":48}}`, insuredAt(600*time.Hour)))
	a.wantRefused("surveyor", record.Ask, "p", rulingOn(claim, strikeOn(400, 100)), "outside the time that the claim could be about")
	a.wantRefused("payer", record.Move, "p", `{"propose":true,`+dateOf(claim, 400)+`}`, "the claim's own answer says")
	a.wantRuled(a.rule(claim, strikeOn(600, 100)), 1000, true) // A sure count has dated it, so the first loss takes nothing from it.
	a.wantInAll(3000)
}

func TestARulingIsPaidBesideAnotherLossOnlyWithASignedDate(t *testing.T) {
	for _, ruledFirst := range []bool{false, true} {
		t.Run(fmt.Sprint(ruledFirst), func(t *testing.T) {
			a := newAdjusted(t)
			claim := a.unresolved("no-pages")
			if ruledFirst {
				a.wantRuled(a.rule(claim, strikeAt(600)), 1000, true)
				a.wantPaid(1, 100, 0)
			} else {
				a.wantPaid(1, 100, 1000)
				a.wantRuled(a.rule(claim, strikeAt(600)), 0, true)
			}
			if last := resultOf(a.final[len(a.final)-1]); last.Outcome != client.OutcomeUnresolved {
				t.Errorf("the one that got nothing is called %s", last.Outcome)
			}
			a.must("payer", record.Move, "p", `{"propose":true,`+dateOf(claim, 600)+`}`)
			a.wantRefused("surveyor", record.Ask, "p", rulingOn(claim, strikeAt(600)), "has had its ruling")
			a.wantRefused("claimant", record.Move, "p", `{`+dateOf(claim, 300)+`}`, "not the move that was proposed")
			a.must("claimant", record.Move, "p", `{`+dateOf(claim, 600)+`}`)
			a.wantRefused("surveyor", record.Ask, "p", rulingOn(claim, strikeAt(300)), "outside the time")
			a.wantRuled(a.rule(claim, strikeAt(600)), 1000, true)
			a.wantRefused("payer", record.Move, "p", `{"propose":true,`+dateOf(claim, 300)+`}`, "has had its ruling")
			a.wantPaid(1, 600, 0)
			a.wantInAll(2000)
		})
	}
}

func TestARuledLossTakesNothingFromOneThatBeginsLater(t *testing.T) {
	a := newAdjusted(t)
	claim := a.unresolved("no-pages")
	a.skipTo(60 * ledgerDay)
	a.wantRuled(a.rule(claim, strikeAt(600)), 1000, true)
	a.wantPaid(1, 900, 1000)
}

func TestARulingGetsTheLeastOfTheTermsInItsSpanAndKeepsToTheLimit(t *testing.T) {
	a := newAdjusted(t)
	a.must("payer", record.Amend, "p", `{"params":{"payout":9000}}`)
	a.skipTo(60 * ledgerDay)
	ruling := a.wantRuled(a.rule(a.unresolved("no-pages"), strikeAt(1200)), 1000, true)
	a.agreeOn(dateOf(ruling, 1200)) // That ruling is itself unresolved.
	a.wantRuled(a.rule(ruling, strikeAt(1200)), 2500, true)
}

func TestOnlyTheAdjusterRulesAndOnlyOnAnUnresolvedClaim(t *testing.T) {
	a := newAdjusted(t)
	a.create("strike", "q", `{"feed":"old","payout":1000,"cover":3500}`, `"adjuster":"surveyor"`)
	denied, claim := a.claimWith("p", "{}", strikeOn(600, 12)), a.unresolved("no-pages")
	ruling := rulingOn(claim, strikeAt(600))
	for _, app := range []string{"payer", "claimant", "other"} {
		a.wantRefused(app, record.Ask, "p", ruling, "only the policy's adjuster")
	}
	a.wantRefused("claimant", record.Ask, "p", strings.Replace(ruling, "@", `\u0040`, 1), "@ruling")
	a.wantRefused("payer", record.AskAll, "p", ruling, "@ruling")
	a.wantRefused("payer", record.Watch, "p", `{"every":"1m","args":`+ruling+`}`, "@ruling")
	a.wantRefused("surveyor", record.Ask, "p", "{}", "among those who may ask")
	a.wantRefused("surveyor", record.Ask, "q", ruling, "ended unresolved")
	for body, why := range map[string]string{
		rulingOn(denied, strikeAt(600)):                                          "ended unresolved",
		strings.Replace(ruling, `"incident":"i`, `"incident":"j`, 1):             "repeats its claim's args",
		strings.Replace(ruling, `"asked_at":"2027`, `"asked_at":"2028`, 1):       "repeats its claim's args",
		`{"@ruling":{"claim":"x","sum":5}}`:                                      "is an object with",
		rulingOn(claim, `{"hours":60}`):                                          "began",
		rulingOn(claim, `{"inconclusive":"too_early"}`):                          "would settle nothing",
		rulingOn(claim, strikeAt(800)):                                           "would settle nothing",
		rulingOn(claim, strikeBetween(-200, 600)):                                "would settle nothing",
		rulingOn(claim, strings.Replace(strikeAt(600), "60}", `{"over":1}}`, 1)): "would settle nothing",
	} {
		a.wantRefused("surveyor", record.Ask, "p", body, why)
	}
	id := a.rule(claim, strikeAt(-200))
	a.wantRefused("surveyor", record.Appeal, id.String(), "", "among those who may appeal")
	if q := a.wantRuled(id, 0, true); resultOf(q).Outcome != client.OutcomeDenied {
		t.Errorf("a loss from before the cover is %s", ledgerTell(q))
	}
	a.wantRefused("surveyor", record.Ask, "p", ruling, "has had its ruling")
	a.wantPaid(1, 600, 1000) // A denial bars no claim.
}

func TestBothSidesNameReplaceAndRemoveTheAdjuster(t *testing.T) {
	a := newAdjusted(t)
	a.wantRefused("payer", record.Create, "strike", `[{"id":"q","adjuster":"survayor","params":{"feed":"old","payout":1,"cover":1}}]`, "no application is named")
	a.wantRefused("payer", record.Create, "plain", `[{"id":"q","adjuster":"surveyor","params":{"threshold":1}}]`, "pays every time")
	for move, why := range map[string]string{
		`{"adjuster":"other"}`:                                 "must consent",
		`{"adjuster":"payer","propose":true}`:                  "on one side",
		`{"adjuster":"claimant","propose":true}`:               "on one side",
		`{"adjuster":"nobody","propose":true}`:                 "no application is named",
		`{"adjuster":"other","propose":true,"earlier":"keep"}`: "changes nothing else",
	} {
		a.wantRefused("payer", record.Move, "p", move, why)
	}
	a.wantRefused("claimant", record.Move, "p", `{"adjuster":"other"}`, "proposed no move")
	a.wantRefused("surveyor", record.Move, "p", `{"adjuster":"other"}`, "only the application that made")

	a.agreeOn(`"adjuster":""`)
	claim, tooEarly := a.unresolved("no-pages"), a.unresolved("nothing")
	a.must("payer", record.Move, "p", `{"adjuster":"other","propose":true}`)
	a.wantRefused("other", record.Ask, "p", rulingOn(claim, strikeAt(600)), "has no adjuster")
	a.must("claimant", record.Move, "p", `{"adjuster":"other"}`)
	a.wantRefused("surveyor", record.Ask, "p", rulingOn(claim, strikeAt(600)), "only the policy's adjuster")
	a.wantRefused("other", record.Ask, "p", rulingOn(tooEarly, strikeAt(600)), "retry it first")
	a.wantRuled(a.must("other", record.Ask, "p", rulingOn(claim, strikeAt(600))), 1000, true)
	if p := a.policy("p"); p.ReadableBy("surveyor") || !p.ReadableBy("other") || len(p.Moves) > 0 {
		t.Errorf("the policy is %+v", p)
	}
}

func TestOnlyASureReportReplacesARuling(t *testing.T) {
	vague := func(least, most int) string {
		return fmt.Sprintf(`{"began":%s,"hours":{"at_least":%d,"at_most":%d}}`, insuredAt(600*time.Hour), least, most)
	}
	for name, c := range map[string]struct {
		ruled, found string
		paid         int64
		result       certificate.AppealResult
	}{
		"the sites are still down":  {strikeAt(600), "no-pages", 1000, certificate.Lapsed},
		"validators are split":      {strikeAt(600), "split", 1000, certificate.Lapsed},
		"nothing is reported":       {strikeAt(600), "nothing", 1000, certificate.Lost},
		"the sources conflict":      {strikeAt(600), "conflict", 1000, certificate.Lost},
		"the figure allows it":      {strikeAt(600), vague(24, 96), 1000, certificate.Lost},
		"the date is as vague":      {strikeAt(600), strikeBetween(-200, 730), 1000, certificate.Lost},
		"only a later loss is told": {strikeAt(600), strikeOn(900, 12), 1000, certificate.Lost},
		"it was too short":          {strikeAt(600), strikeOn(600, 12), 0, certificate.Won},
		"it was before the cover":   {strikeAt(600), strikeAt(-200), 0, certificate.Won},
		"they date it exactly":      {strikeAt(300), strikeAt(600), 1000, certificate.Won},
		"a denial is wrong":         {strikeOn(600, 12), strikeAt(600), 1000, certificate.Won},
		"a denial may be right":     {strikeOn(600, 12), vague(24, 96), 0, certificate.Lost},
		"a denial is right":         {strikeOn(600, 12), strikeOn(600, 20), 0, certificate.Lost},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAdjusted(t)
			claim := a.unresolved("no-pages")
			a.skipTo(60 * ledgerDay)
			if a.allAnswer(c.found); c.found == "split" {
				a.mind = func(d kernel.Duty) conduct { return conduct{answer: strikeOn(600, 12+48*int(d.To%2))} }
			}
			id := a.rule(claim, c.ruled)
			a.must("payer", record.Appeal, id.String(), "")
			q := a.wantRuled(id, c.paid, c.result != certificate.Won)
			if q.Appeals[0].Result != c.result || q.Sure != (c.result == certificate.Won) {
				t.Errorf("its appeal is %v, and its answer is sure: %t", q.Appeals[0].Result, q.Sure)
			}
		})
	}
}

func TestLiarsReplaceNoRuling(t *testing.T) {
	a := newAdjusted(t)
	id := a.rule(a.unresolved("no-pages"), strikeAt(600))
	for v := range 5 {
		a.conduct[v].answer = strikeOn(600, 12)
	}
	a.must("payer", record.Appeal, id.String(), "")
	a.wantRuled(id, 1000, true)
}

func TestNoAppealIsFiledInTheBlockThatTakesARuling(t *testing.T) {
	a := newAdjusted(t)
	ruling := a.sign("surveyor", record.Ask, "p", rulingOn(a.unresolved("no-pages"), strikeAt(600)))
	id := record.QuestionFor(ruling.App, ruling.Key)
	a.request(ruling)
	a.request(a.sign("payer", record.Appeal, id.String(), ""))
	if replies := a.block().Replies; replies[0].Refusal != nil || replies[1].Refusal == nil {
		t.Errorf("the replies are %+v", replies)
	}
	a.wantRuled(id, 1000, true)
}

// refute has a claim on the strike of hour 600 accepted, and returns a function by which the payer wins its appeal.
func (a adjusted) refute() func() {
	id := a.accepted("p", strikeAt(600))
	return func() {
		a.allAnswer(strikeOn(600, 12))
		a.must("payer", record.Appeal, id.String(), "")
		if q := a.await(id, time.Minute); q.Paid != 0 {
			a.t.Fatalf("the refuted claim is %s", ledgerTell(q))
		}
	}
}

func TestNoRulingPaysALossThatAnAppealHasRefuted(t *testing.T) {
	t.Run("before it", func(t *testing.T) {
		a := newAdjusted(t)
		a.refute()()
		claim := a.unresolved("no-pages")
		for _, hour := range []time.Duration{600, 200} {
			a.wantRefused("surveyor", record.Ask, "p", rulingOn(claim, strikeAt(hour)), "an appeal has refuted")
		}
		a.agreeOn(dateOf(claim, 590))
		a.wantRefused("surveyor", record.Ask, "p", rulingOn(claim, strikeAt(590)), "an appeal has refuted")
		a.agreeOn(dateOf(claim, 200))
		a.wantRuled(a.rule(claim, strikeAt(200)), 1000, true)
	})
	t.Run("while it is open", func(t *testing.T) {
		a := newAdjusted(t)
		claim := a.unresolved("no-pages")
		win := a.refute()
		id := a.rule(claim, strikeAt(200))
		win()
		if q := a.await(id, time.Minute); q.Cause != certificate.Refuted {
			t.Errorf("the ruling is %s", ledgerTell(q))
		}
		a.wantInAll(0)
	})
	t.Run("against another ruling", func(t *testing.T) {
		a := newAdjusted(t)
		first, second := a.unresolved("no-pages"), a.unresolved("no-pages")
		a.allAnswer(strikeOn(600, 12))
		id, twin := a.rule(first, strikeAt(600)), a.rule(second, strikeAt(600))
		other := a.must("claimant", record.Ask, "p", `{"incident":"other"}`)
		a.pages["other"] = strikeAt(100)
		a.must("payer", record.Appeal, id.String(), "")
		a.wantRuled(id, 0, false)
		if q := a.await(other, time.Minute); a.ended[twin].Cause != certificate.Refuted || q.Paid != 1000 || len(q.Appeals) > 0 {
			t.Errorf("its twin is %s, and a claim on another loss is %s", ledgerTell(a.ended[twin]), ledgerTell(q))
		}
	})
}

func TestARulingKeepsItsClaimsEdition(t *testing.T) {
	a := newAdjusted(t)
	claim := a.unresolved("no-pages")
	a.publish(2, "? params.payout", "? 1")
	a.must("payer", record.Move, "p", `{"template":"strike@2"}`)
	a.skipTo(40 * ledgerDay)
	if q := a.wantRuled(a.rule(claim, strikeAt(600)), 1000, true); q.Edition.Moves != 0 {
		t.Errorf("it was judged under edition %d", q.Edition.Moves+1)
	}
}

// The true loss may be the kept edition's, so a ruling under the new one cannot count for the new one's time alone.
func TestARulingAcrossAKeepNeedsASignedDate(t *testing.T) {
	a := newAdjusted(t)
	a.must("payer", record.Move, "p", `{"params":{"feed":"new"},"earlier":"keep"}`)
	a.skipTo(60 * ledgerDay)
	a.wantPaid(1, 600, 1000)
	claim := a.unresolved("no-pages")
	a.wantRefused("surveyor", record.Ask, "p", rulingOn(claim, strikeAt(1200)), "have both sides sign")
	a.agreeOn(dateOf(claim, 1200))
	a.wantRuled(a.rule(claim, strikeAt(1200)), 1000, true)
}

func TestARulingOnAPolicyThatPaysOnceIsJudgedAsOfItsClaim(t *testing.T) {
	a := newAdjusted(t, "incident: {began: began, within: 72h}", "pays: once")
	first, second := a.unresolved("no-pages"), a.unresolved("no-pages")
	a.skipTo(200 * ledgerDay) // Its cover has ended.
	a.wantRuled(a.rule(first, strikeAt(600)), 1000, true)
	a.wantRuled(a.rule(second, strikeAt(200)), 0, true)
}

func TestARulingOnAPolicyThatGoesByDays(t *testing.T) {
	a := newAdjusted(t, "began: time", "began: date", "{within: 2h}", "exact",
		"params: {", "params: {zone: {type: zone, default: Asia/Tokyo}, ", "within: 72h}", "within: 72h, zone: zone}")
	claim := a.unresolved("no-pages")
	a.wantRuled(a.rule(claim, strikeOn(300, 60)), 1000, true)
	a.claimWith("p", "{}", strikeOn(600, 60))
	a.wantInAll(1000)
	a.wantRefused("payer", record.Move, "p", `{"propose":true,`+dateOf(claim, 300)+`}`, "is no day")
	a.agreeOn(fmt.Sprintf(`"loss":{"claim":%q,"began":%q}`, claim.ID, ledgerAt(300 * time.Hour)[:len(time.DateOnly)]))
	a.wantRuled(a.rule(claim, strikeOn(300, 60)), 1000, true)
}

// Past a deadline, silence means "no". That is the template's word, and no report.
func TestPastADeadlineOnlyAStatedNoReplacesARuling(t *testing.T) {
	for found, paid := range map[string]int64{"nothing": 1000, `{"hours":0}`: 0} {
		t.Run(found, func(t *testing.T) {
			a := newAdjusted(t, "began: time, ", "", "began: {within: 2h}, ", "",
				"incident: {began: began, within: 72h}", "pays: once\n"+`deadline: {at: 'timestamp("2020-01-01T00:00:00Z")', answer: {hours: 0}}`)
			id := a.rule(a.unresolved("no-pages"), `{"hours":60}`)
			a.allAnswer(found)
			a.must("payer", record.Appeal, id.String(), "")
			a.wantRuled(id, paid, paid > 0)
		})
	}
}

func TestAnUnresolvedClaimIsForgottenAfterAYear(t *testing.T) {
	a := newAdjusted(t)
	claim := a.unresolved("no-pages")
	a.skipTo(31*ledgerDay + accounts.RulableFor)
	a.pass(2 * time.Second)
	a.wantRefused("surveyor", record.Ask, "p", rulingOn(claim, strikeAt(600)), "in the last year")
	if rows := a.rowsByTable(); rows["aj"] > 0 {
		t.Errorf("the shelf has %v", rows)
	}
}

func TestAForgedRulingDoesNotVerify(t *testing.T) {
	a := newAdjusted(t)
	q := a.wantRuled(a.rule(a.unresolved("no-pages"), strikeAt(600)), 1000, true)
	for name, forge := range map[string]func(*certificate.Question){
		"nobody signed it": func(q *certificate.Question) { q.Submission.Args = []byte("{}") },
		"another answer":   func(q *certificate.Question) { q.Rounds[0].Answer = []byte(strikeAt(600)) },
		"a greater award":  func(q *certificate.Question) { q.Rounds[0].Ruling.Award = 2000 },
	} {
		forged := *q
		forged.Rounds = slices.Clone(q.Rounds)
		forge(&forged)
		if certificate.Verify(&forged, certificate.Context{Case: a.hall.Case(q), Roster: a.hall.RosterOf, Seal: sealOf}) == nil {
			t.Errorf("%s: it verifies", name)
		}
	}
}

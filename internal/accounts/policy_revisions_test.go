package accounts_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

var closureByDays = "version: 2\n" + strings.NewReplacer(
	"began: time", "began: date", "{within: 2h}", "exact", "within: 72h", "within: 72h, zone: zone", "place: slug", "place: slug\n  zone: zone",
).Replace(closure)

// newYork returns a stage with the policy "p", whose cover goes by that city's days.
func newYork(t *testing.T, cover string) *stage {
	s := newStage(t)
	s.want(taken, s.request("insurer", record.Publish, "", closureByDays))
	s.want(taken, s.request("insurer", record.Create, "closure@2", `[{"id":"p","params":{"place":"kessa","zone":"America/New_York"},"cover":`+cover+`}]`))
	return s
}

func (s *stage) wantEffect(want accounts.Effect, change string) {
	s.t.Helper()
	run, refusal := accounts.NewDryRun("insurer", record.Key{Scopes: record.AllScopes}, []byte(`{"filter":{"prefix":"p"},`+change+`}`))
	got := accounts.Refused
	if refusal == nil {
		got = accounts.NotPicked
		run.Plan(s.books, "p")
		for trial := range run.Trials() {
			got, refusal = trial.Effect, trial.Refusal
		}
	}
	if got != want {
		s.t.Errorf("%s has the effect %d (%v), want %d", change, got, refusal, want)
	}
}

// changeOnce makes a change by filter, after which the policy must have it.
func (s *stage) changeOnce(change string) {
	s.t.Helper()
	s.wantEffect(accounts.Changed, change)
	s.want(taken, s.request("insurer", record.ChangeAll, "", `{"contracts":["p"],"filter":{"prefix":"p"},`+change+`}`))
	s.wantEffect(accounts.Unchanged, change)
}

func TestTermsThatAreOnlyBookedAreNotAChangeThatIsMade(t *testing.T) {
	s := newStage(t)
	s.create("p", `"public":true`)
	s.changeOnce(`"amend":{"params":{"payout":200},"starts":"+30d"}`)
	s.wantEffect(accounts.Refused, `"amend":{"params":{"payout":200}}`)
	s.wantEffect(accounts.Refused, `"move":{"params":{"payout":200}}`)
	s.wantEffect(accounts.Refused, `"amend":{"params":{"place":"kessa"},"public":false}`)
}

func TestAChangeByFilterCanBeRunAgainWhereCoverGoesByDays(t *testing.T) {
	s := newYork(t, "{}")
	s.changeOnce(`"amend":{"params":{"payout":5},"until":` + in(20*day) + `}`)
	s.changeOnce(`"renew":{"params":{"payout":6},"until":` + in(40*day) + `}`)
	s.changeOnce(`"renew":{"from":` + in(50*day) + `,"until":` + in(60*day) + `}`)
	s.wantEffect(accounts.Refused, `"renew":{"until":`+in(60*day)+`}`)
	s.wantEffect(accounts.Refused, `"amend":{"starts":"+55d","ends":"+90d"}`)
	s.changeOnce(`"cancel":{}`)
}

func TestAMoveOfAWatchedPolicyCanBeRunAgain(t *testing.T) {
	s := newStage(t)
	s.create("p", `"watch":{"every":"1h"}`)
	s.changeOnce(`"move":{"params":{"place":"orvik"}}`)
}

func TestARenewalByFilterRevivesNoPolicyThatHasLeftTheBook(t *testing.T) {
	s, renewal := newStage(t), `{"until":`+in(400*day)+`}`
	s.create("p", `"cover":{"ends":"+1d"}`)
	s.pass(5 * day)
	s.wantEffect(accounts.Changed, `"renew":`+renewal)
	s.pass(30 * day)
	s.wantEffect(accounts.Refused, `"renew":`+renewal)
	s.want(taken, s.request("insurer", record.Renew, "p", renewal))
	s.changeOnce(`"cancel":{}`)
	s.wantEffect(accounts.Refused, `"renew":`+renewal)
	s.want(taken, s.request("insurer", record.Renew, "p", renewal))
}

func TestAPaymentBetweenTwoAmendmentsOfOneBlockCountsAgainstTheLimit(t *testing.T) {
	s := newStage(t)
	s.want(taken, s.request("insurer", record.Publish, "", "version: 2\n"+strings.Replace(closure, "incident: {began: began, within: 72h}", "pays: every_time", 1)))
	s.want(taken, s.request("insurer", record.Create, "closure@2", `[{"id":"p","params":{"place":"kessa","cover":100}}]`))
	s.pass(day)
	amendment := func() record.Request { return s.request("insurer", record.Amend, "p", `{"params":{"threshold":40}}`) }
	s.carry(0, amendment(), s.request("insurer", record.Ask, "p", "{}"), amendment())
	if paid := s.settle(s.drain()[0], 0, 60).Paid; paid != 100 {
		t.Fatalf("the first claim was paid %d", paid)
	}
	s.pays(0, "p", 0, 60)
}

func TestWaitingCountsTheDaysOfThePolicysZone(t *testing.T) {
	for _, month := range []string{"2026-03", "2026-04", "2026-11"} { // The clocks change on 8 March and 1 November.
		s := newYork(t, `{"starts":"`+month+`-01","waiting":"14d"}`)
		for i, want := range []int64{0, 100} {
			ask := s.ask("p")
			answer := must(ask.Template.ParseAnswer(fmt.Appendf(nil, `{"began":"%s-%d","hours":60}`, month, 14+i)))
			if paid := must(s.settleOn(ask, answer)).Paid; paid != want {
				t.Errorf("%s-%d was paid %d, want %d", month, 14+i, paid, want)
			}
		}
	}
}

func TestCasesWithOneSubjectHaveOneZone(t *testing.T) {
	template := must(contract.Parse([]byte(strings.NewReplacer("began: date", "began: time", "began: exact", "began: {within: 2h}").Replace(closureByDays))))
	east := must(template.Bind([]byte(`{"place":"kessa","zone":"Pacific/Kiritimati"}`)))
	west := must(template.Bind([]byte(`{"place":"kessa","zone":"Pacific/Pago_Pago"}`)))
	plain := must(contract.Cover{{Terms: west}}.Ask([]byte("{}"), dawn))
	renewed := must(contract.Cover{{Until: dawn, Terms: east}, {From: dawn, Terms: west}}.Ask([]byte("{}"), dawn))
	if must(plain.Subject()) == must(renewed.Subject()) && must(plain.Brief()).Zone != must(renewed.Brief()).Zone {
		t.Error("they would share a hearing, and date it in different zones")
	}
}

func TestARefusalThatAMoveOrTimeCouldLiftIsRemembered(t *testing.T) {
	s := newStage(t)
	s.create("p", "")
	claim := s.briefly(s.request("insurer", record.Ask, "p", `{"berth":"north"}`))
	policy := s.briefly(s.creating("q", `"cover":{"from":`+in(day+time.Minute)+`,"ends":"+1d"}`))
	for _, r := range []record.Request{claim, policy} {
		if !s.books.Vet(&r, s).Unsettled {
			t.Errorf("a node may refuse the %s before the books remember that", r.Kind)
		}
		s.want(accounts.Invalid, r)
	}
	if s.books.Accounts["insurer"].Waste.Forged[0] != 0 {
		t.Error("their carrier is taken for a liar")
	}
	s.want(taken, s.request("insurer", record.Publish, "", "version: 2\n"+strings.Replace(closure, "args:\n", "args:\n  berth: slug\n", 1)))
	s.want(taken, s.request("insurer", record.Move, "p", `{"template":"closure@2"}`))
	s.pass(2 * time.Minute)
	for _, reply := range s.carry(6, claim, policy) {
		if reply.Refusal == nil {
			t.Errorf("the refused %s was taken", reply.Kind)
		}
	}
	s.want(taken, s.briefly(claim))
}

func TestNoCoverIsLeftOnceItHasEnded(t *testing.T) {
	s := newStage(t)
	s.create("p", `"params":{"place":"kessa","cover":500},"cover":{"ends":"+1d"}`)
	for _, want := range []int64{500, 0} {
		if left, _ := s.books.CoverLeft(s.books.Contract("p"), 0); left != want {
			t.Errorf("%d is left, want %d", left, want)
		}
		s.pass(2 * day)
	}
}

func TestAPolicyShowsTheTermsThatWillJudgeItsNextIncident(t *testing.T) {
	s := newStage(t)
	s.create("p", `"cover":{"starts":"+10d","ends":"+20d"}`)
	s.want(taken, s.request("insurer", record.Amend, "p", `{"params":{"cover":7}}`))
	s.want(taken, s.request("insurer", record.Renew, "p", `{"starts":"+30d","ends":"+40d"}`))
	for _, want := range []int{1, 2} { // before the cover, and in its gap
		if got, covers := s.books.Contract("p").RevisionFrom(s.books.Template("closure"), s.now.Unix); got != want || !covers {
			t.Errorf("it shows revision %d, want %d", got, want)
		}
		s.pass(25 * day)
	}
}

func TestAnAmendmentDuringItsNoticeLeavesAPolicyCancelled(t *testing.T) {
	s := newStage(t)
	s.create("p", "")
	s.want(taken, s.request("insurer", record.Cancel, "p", `{"starts":"+30d"}`))
	s.changeOnce(`"amend":{"params":{"payout":200}}`)
	s.wantEffect(accounts.Refused, `"renew":{"ends":"2028-06-01"}`)
	s.wantEffect(accounts.Refused, `"amend":{"ends":"2028-06-01"}`)
	s.want(taken, s.request("insurer", record.Amend, "p", `{"ends":"2028-01-01"}`))
	s.changeOnce(`"renew":{"ends":"2028-06-01"}`)
}

func TestASweepAsksAPolicyThatMovesWhileItRuns(t *testing.T) {
	s := newStage(t)
	s.create("p", "")
	s.create("q", "")
	s.carry(0, s.request("insurer", record.AskAll, "p", "{}"), s.request("insurer", record.Move, "q", `{"params":{"place":"orvik"}}`))
	s.pass(time.Second)
	if asked := s.drain(); len(asked) != 2 || asked[1].Edition.Moves != 0 || len(s.books.Contract("q").Moves) != 1 {
		t.Errorf("it asked %d, and must ask both under the edition that it named", len(asked))
	}
	s.want(taken, s.request("insurer", record.AskAll, "p", "{}"))
	s.pass(time.Second)
	if asked := s.drain(); len(asked) != 1 {
		t.Errorf("a later sweep asked %d", len(asked))
	}
}

// The sweep named p, which moved away before its turn, and then came the upgrade. r has always had the subject that p moved to.
func TestACarriedSweepAsksThePoliciesThatLeftItsSubject(t *testing.T) {
	for stayed, want := range map[string][]string{"": {"p"}, "q": {"p", "q"}} {
		s := newStage(t)
		s.create("p", "")
		s.create("r", `"params":{"place":"orvik"}`)
		if stayed != "" {
			s.create(stayed, "")
		}
		s.want(taken, s.request("insurer", record.Move, "p", `{"params":{"place":"orvik"}}`))
		err := s.books.Load(&stream.Sweep{
			Submission: record.Submission{App: "insurer", Key: "storm", Args: []byte("{}")}, Contract: "p", Height: 1,
			Left: []stream.Departure{{Contract: "p", Height: 1}}, Stayed: stayed,
		})
		s.pass(time.Second)
		var asked []string
		for _, ask := range s.drain() {
			if ask.Edition.Moves == 0 {
				asked = append(asked, ask.Contract)
			}
		}
		if err != nil || !slices.Equal(asked, want) {
			t.Errorf("under their first editions it asked %v, and not %v: %v", asked, want, err)
		}
	}
}

package hall_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// ledgerPort returns a hall with one policy "p" on the example port_closure, which pays 5,000 for over 48 hours.
func ledgerPort(t *testing.T, limit int, more ...string) *stage {
	l := newLedgerHall(t, 16)
	l.must("payer", record.Publish, "", string(examples.Source("port_closure")))
	l.create("port_closure", "p", fmt.Sprintf(`{"sites":%s,"place":"kessa","threshold_hours":48,"payout":5000,"cover":%d}`, insuredSites, limit), more...)
	return l
}

func ledgerClosed(began time.Duration, hours int) string {
	return fmt.Sprintf(`{"closed":true,"began":%q,"hours":%d}`, ledgerAt(began), hours)
}

// A closure begins a little beyond the hours of an earlier event, and its beginning is then corrected.
func TestAClosureThatIsRedatedWithinTheToleranceIsPaidTwice(t *testing.T) {
	t.Parallel()
	for name, corrected := range map[string]time.Duration{"control": 94 * time.Hour, "by four hours": 98 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			l := newLedgerHall(t, 16)
			l.must("payer", record.Publish, "", ledgerByIncident)
			l.create("tiered", "p", `{"threshold":48,"payout":1000,"cover":1000000}`)
			l.skipTo(30 * ledgerDay)
			claim := func(began time.Duration, hours int) *certificate.Question {
				return l.claim("p", fmt.Sprintf(`{"began":%q,"hours":%d}`, ledgerAt(ledgerDay+began), hours))
			}
			claim(0, 53)
			claim(71*time.Hour, 53)
			first, again := claim(94*time.Hour, 200), claim(corrected, 200)
			if first.Paid+again.Paid > 4000 {
				t.Errorf("one closure, whose award is 4000, was paid %d and then %d", first.Paid, again.Paid)
			}
		})
	}
}

// The example says that outages are one event if they begin within 24 hours of each other. The tolerance is 6 hours.
func TestOutagesThirtyFourHoursApartArePaidAsOne(t *testing.T) {
	t.Parallel()
	for name, between := range map[string]bool{"control": false, "with a third between them": true} {
		t.Run(name, func(t *testing.T) {
			l := newLedgerHall(t, 16)
			l.must("payer", record.Publish, "", string(examples.Source("outage_cause")))
			l.create("outage_cause", "p", `{"sites":`+insuredSites+`,"place":"cloud","covered":["power"],"payout":1000,"cover":9000}`)
			l.skipTo(10 * ledgerDay)
			claim := func(hour time.Duration) *certificate.Question {
				return l.claim("p", fmt.Sprintf(`{"began":%q,"cause":"A cut.","category":"power"}`, ledgerAt(ledgerDay+hour*time.Hour)))
			}
			claim(0)
			if between {
				claim(23)
			}
			if q := claim(34); q.Paid != 1000 {
				t.Errorf("the outage that began 34 hours after the paid one is %s", ledgerTell(q))
			}
		})
	}
}

// POLICIES.md: all that begins within so long of the first beginning is one incident, and LIMITS.md allows a close call within
// the tolerance of that. Here that is 30 s and 5 s. Nobody lies, and all validators give the very same beginnings.
func TestASecondIncidentIsDeniedWellOutsideTheTolerance(t *testing.T) {
	t.Parallel()
	for name, closures := range map[string][]time.Duration{"control": {10, 49}, "after a claim that paid nothing": {10, 40, 49}} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(t, 40)
			c.run(time.Minute)
			var q *certificate.Question
			for i, after := range closures {
				c.agreeOn(closureOf(60, after*time.Second, "gale").answer)
				q = c.end(c.ask("dated", fmt.Sprint("i", i)))
			}
			if q.Paid != 100 {
				t.Errorf("a closure that began 39 s after the one that was paid is %s", tellOf(q))
			}
		})
	}
}

// POLICIES.md: an incident pays once. Nobody lies, and all validators give the very same beginnings. A closure joins one incident and is
// paid the difference. Once a later incident has been paid, which it is nearer to, the very same claim is paid the difference again.
func TestOneClosureIsPaidItsDifferenceTwice(t *testing.T) {
	t.Parallel()
	source := strings.Replace(fmt.Sprintf(template, "tiers", ", began: time", ", began: {within: 5s}", "incident: {began: began, within: 30s}"),
		"answer.hours > params.threshold ? 100 : 0", "answer.hours > 80 ? 200 : answer.hours > params.threshold ? 100 : 0", 1)
	for name, later := range map[string]time.Duration{"control, with the later one far off": 58 * time.Second, "near": 45 * time.Second} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(t, 40)
			c.insure("tiers", source, `{"threshold": 48}`)
			c.run(time.Minute)
			claim := func(incident string, hours float64, after time.Duration) *certificate.Question {
				c.agreeOn(closureOf(hours, after, "gale").answer)
				return c.end(c.ask("tiers", incident))
			}
			claim("first", 60, 10*time.Second)
			once := claim("long", 90, 30*time.Second)
			claim("later", 60, later)
			if again := claim("long", 90, 30*time.Second); once.Paid != 100 || again.Paid != 0 {
				t.Errorf("one claim was %s, and the same again is %s", tellOf(once), tellOf(again))
			}
		})
	}
}

// The shocks of days 1 and 7 are one event, and that of day 9 is another. The shock of day 7 is
// nearer to the second event, and must not be topped up again under that.
func TestAShockThatWasPaidIsPaidAgain(t *testing.T) {
	t.Parallel()
	for name, laterEvent := range map[string]bool{"control": false, "after a later event": true} {
		t.Run(name, func(t *testing.T) {
			n := newLedgerHall(t, 16)
			n.publishExample("earthquake_cover")
			n.create("earthquake_cover", "quake", `{"feed":"http://agency.example/week.json","tiers":[{"magnitude":5,"payout":1000},{"magnitude":7,"payout":50000}]}`)
			n.skipTo(10 * ledgerDay)
			first := n.claimWith("quake", `{"day":"2027-01-16"}`, insuredShock(ledgerDay, 5.2))
			main := n.claimWith("quake", `{"day":"2027-01-22"}`, insuredShock(7*ledgerDay, 7.4))
			if first.Paid != 1000 || main.Paid != 49000 {
				t.Fatalf("the first event was paid %d and %d", first.Paid, main.Paid)
			}
			if laterEvent {
				n.claimWith("quake", `{"day":"2027-01-24"}`, insuredShock(9*ledgerDay, 5.1))
			}
			if again := n.claimWith("quake", `{"day":"2027-01-22"}`, insuredShock(7*ledgerDay, 7.4)); again.Paid != 0 {
				t.Errorf("the very same claim was paid again: %s; %d in all", ledgerTell(again), n.paidOn("quake"))
			}
		})
	}
}

// All shocks within 168 hours are one incident, and "an incident is judged by the terms in force when it
// began". So a later part of it is not judged by the terms of its own moment, which the owner can by then choose.
func TestAnOwnerWrigglesOutOfAnIncidentThatHasBegun(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		kind record.Kind
		body string
	}{"control": {record.Amend, `{"public":true}`}, "amend": {record.Amend, `{"params":{"tiers":[{"magnitude":5,"payout":1000}]}}`}, "cancel": {record.Cancel, "{}"}} {
		t.Run(name, func(t *testing.T) {
			n := newLedgerHall(t, 16)
			n.publishExample("earthquake_cover")
			n.create("earthquake_cover", "quake", `{"feed":"http://agency.example/week.json","tiers":[{"magnitude":5,"payout":1000},{"magnitude":7,"payout":50000}]}`)
			n.skipTo(ledgerDay + time.Hour)
			n.claimWith("quake", "{}", insuredShock(ledgerDay, 5.2))
			n.must("payer", c.kind, "quake", c.body)
			n.skipTo(4 * ledgerDay)
			if q := n.claimWith("quake", "{}", insuredShock(3*ledgerDay, 7.4)); q.Paid != 49000 {
				t.Errorf("the main shock, two days into an incident that was covered and paid: %s", ledgerTell(q))
			}
		})
	}
}

// Each correction is within the tolerance of the last, and together they carry the closure out of the first one's incident.
func TestAClosureThatIsRedatedOutOfAnIncidentKeepsWhatItHad(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 16)
	l.must("payer", record.Publish, "", ledgerByIncident)
	l.create("tiered", "p", `{"threshold":48,"payout":1000,"cover":1000000}`)
	l.skipTo(30 * ledgerDay)
	for _, c := range []struct {
		began       time.Duration
		hours, paid int64
	}{{0, 53, 1000}, {71, 200, 3000}, {82, 200, 1000}, {93, 200, 0}, {82, 200, 0}, {100, 200, 0}} {
		if q := l.claim("p", fmt.Sprintf(`{"began":%q,"hours":%d}`, ledgerAt(ledgerDay+c.began*time.Hour), c.hours)); q.Paid != c.paid {
			t.Errorf("dated at hour %d, it is %s, want %d paid", c.began, ledgerTell(q), c.paid)
		}
	}
}

// createToChange makes the policy "p" with cover that starts in a few seconds, so that a change can still be booked for any moment.
func (s *stage) createToChange(template, params string) {
	s.create(template, "p", params, `"cover":{"starts":"+5s"}`)
}

// book changes the policy "p" from some time after the founding.
func (s *stage) book(from time.Duration, kind record.Kind, change string) {
	s.t.Helper()
	body := map[string]any{"from": founded.Add(from)}
	if err := json.Unmarshal([]byte(change), &body); err != nil {
		s.t.Fatal(err)
	}
	s.must("payer", kind, "p", string(must(json.Marshal(body))))
	if history := s.hall.Books().Contract("p").History; history[len(history)-1].From != founded.Add(from).UnixMilli() {
		s.t.Fatal("the change was put off")
	}
}

// ledgerAmended returns a hall on day 5, with a policy that changed on day 2.
func ledgerAmended(t *testing.T, source string, kind record.Kind, change string) *stage {
	l := newLedgerHall(t, 16)
	l.must("payer", record.Publish, "", source)
	l.createToChange("tiered", `{"threshold":48,"payout":1000,"cover":1000000}`)
	l.book(2*ledgerDay, kind, change)
	l.skipTo(5 * ledgerDay)
	return l
}

func ledgerLasted(began time.Duration, hours int) string {
	return fmt.Sprintf(`{"began":%q,"hours":%d}`, ledgerAt(began), hours)
}

// The second claim is accepted before the first is final, and so before anything shows that it is a later part.
func TestALaterPartHasTheTermsOfItsIncidentThoughBothAreInFlight(t *testing.T) {
	t.Parallel()
	const impatient = ledgerByIncident + "too_early_if: answer.hours <= params.threshold\n"
	for name, c := range map[string]struct {
		source string
		kind   record.Kind
		change string
	}{
		"cancelled":      {ledgerByIncident, record.Cancel, "{}"},
		"lowered":        {ledgerByIncident, record.Amend, `{"params":{"payout":900}}`},
		"made too early": {impatient, record.Amend, `{"params":{"threshold":9999}}`},
	} {
		t.Run(name, func(t *testing.T) {
			l := ledgerAmended(t, c.source, c.kind, c.change)
			l.pages["first"], l.pages["later"] = ledgerLasted(ledgerDay, 53), ledgerLasted(3*ledgerDay, 200)
			l.ask("p", "first")
			q := l.await(l.ask("p", "later"), time.Minute)
			if q.Paid != 3000 || q.Outcome().Ruling != (contract.Ruling{Award: 4000, Note: contract.EarlierTerms}) || !q.Sure || q.Bound.Version != 1 {
				t.Errorf("under version %d, it is %s", q.Bound.Version, ledgerTell(q))
			}
		})
	}
}

func TestALaterPartHasItsOwnTermsIfTheyPayMore(t *testing.T) {
	t.Parallel()
	for _, isInFlight := range []bool{true, false} {
		l := ledgerAmended(t, ledgerByIncident, record.Amend, `{"params":{"payout":9000}}`)
		l.pages["first"], l.pages["later"] = ledgerLasted(ledgerDay, 53), ledgerLasted(3*ledgerDay, 200)
		if first := l.ask("p", "first"); !isInFlight {
			l.await(first, time.Minute)
		}
		q := l.await(l.ask("p", "later"), time.Minute)
		if q.Paid != 35000 || q.Outcome().Ruling != (contract.Ruling{Award: 36000, Terms: 1}) || q.Bound.Version != 2 || isInFlight != (q.Begun == nil) {
			t.Errorf("under version %d, it is %s", q.Bound.Version, ledgerTell(q))
		}
		for _, seat := range view.Record(q, must(new(dossier.GroundsOf(l.hall, q)).CaseOf(q))).Rounds[0].Seats {
			if seat.Agrees && seat.Award != 36000 {
				t.Errorf("its record shows a seat that agrees, with an award of %d", seat.Award)
			}
		}
	}
}

// Under the first part's terms, 200 hours and 201 are worth 4,000 alike. Under the later part's own, they are worth nothing and 9,000.
func TestALaterPartGetsWhatASureCountFindsUnderItsOwnTerms(t *testing.T) {
	t.Parallel()
	const liars = 5
	for name, c := range map[string]struct {
		hours func(seat record.Validator) int
		paid  int64
	}{
		"liars cannot lower it":       {func(v record.Validator) int { return 201 - int(min(liars/(v+1), 1)) }, 8000},
		"liars cannot raise it":       {func(v record.Validator) int { return 200 + int(min(liars/(v+1), 1)) }, 3000},
		"a dispute costs only itself": {func(v record.Validator) int { return 200 + int(v%2) }, 3000},
	} {
		t.Run(name, func(t *testing.T) {
			for draw := range 8 {
				l := ledgerAmended(t, ledgerByIncident, record.Amend, `{"params":{"threshold":200,"payout":9000}}`)
				l.claim("p", ledgerLasted(ledgerDay, 53))
				l.run(time.Duration(draw) * time.Second)
				l.mind = func(d kernel.Duty) conduct { // The answer can pass before three honest seats have voted.
					return conduct{answer: ledgerLasted(3*ledgerDay, c.hours(d.To)), late: 12 * int(d.To/13)}
				}
				if q := l.await(l.ask("p", "later"), time.Minute); q == nil || q.Paid != c.paid {
					t.Fatalf("it is %s", ledgerTell(q))
				}
			}
		})
	}
}

// The new terms divide the seats that are there, and those that are away could settle that. So they are waited for, but only until the patience is over.
func TestNewTermsAndAnOutageTogetherVoidNoLaterPart(t *testing.T) {
	t.Parallel()
	l := ledgerAmended(t, ledgerByIncident, record.Amend, `{"params":{"threshold":200,"payout":9000}}`)
	l.claim("p", ledgerLasted(ledgerDay, 53))
	l.mind = func(d kernel.Duty) conduct {
		if d.To < 4 {
			return conduct{answer: "no-model"}
		}
		return conduct{answer: ledgerLasted(3*ledgerDay, 200+min(int(d.To%3), 1))}
	}
	if q := l.await(l.ask("p", "later"), time.Hour); q == nil || q.Status != certificate.Final || q.Paid != 3000 {
		t.Errorf("it is %s", ledgerTell(q))
	}
}

// The later part's day lies across an amendment, and so is worth the less of two awards, on which all seats agree. As a part of the
// first closure it has the earlier terms alone, under which 96 hours and 97 are a tier apart.
func TestLiarsChooseNoAwardUnderAnyVersionInASpan(t *testing.T) {
	t.Parallel()
	for honest, want := range map[int]int64{96: 1000, 97: 2000} {
		for draw := range 8 {
			l := ledgerAmended(t, ledgerByIncident, record.Amend, `{"params":{"threshold":90,"payout":100}}`)
			l.run(time.Duration(draw) * time.Second)
			l.mind = func(d kernel.Duty) conduct {
				switch {
				case ledgerIncident(d.Asker) == "first":
					return conduct{answer: l.page(d)}
				case d.To < 5:
					return conduct{answer: lastedFromDay(2*ledgerDay, 96+97-honest)}
				}
				return conduct{answer: lastedFromDay(2*ledgerDay, honest)}
			}
			l.pages["first"] = ledgerLasted(ledgerDay, 53)
			l.ask("p", "first")
			if q := l.await(l.ask("p", "later"), time.Minute); q == nil || l.paidOn("p") != want {
				t.Fatalf("at %d hours it has had %d, and the later part is %s", honest, l.paidOn("p"), ledgerTell(q))
			}
		}
	}
}

// The correction changes nothing under the first part's terms, so the answer itself is borne out.
func TestAnAppealCorrectsALaterPartUnderItsOwnTerms(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		first, corrected int
		paid             int64
	}{{201, 200, 3000}, {200, 201, 8000}, {201, 201, 8000}} {
		l := ledgerAmended(t, ledgerByIncident, record.Amend, `{"params":{"threshold":200,"payout":9000}}`)
		l.claim("p", ledgerLasted(ledgerDay, 53))
		l.pages["later"] = ledgerLasted(3*ledgerDay, c.first)
		id := l.ask("p", "later")
		(&newsroom{stage: l}).accept(id)
		l.pages["later"] = ledgerLasted(3*ledgerDay, c.corrected)
		l.must("payer", record.Appeal, id.String(), "")
		if q := l.await(id, 5*time.Minute); q == nil || q.Paid != c.paid || (q.Appeals[0].Result == certificate.Lost) != (c.first == c.corrected) {
			t.Errorf("corrected from %d hours to %d, it is %s", c.first, c.corrected, ledgerTell(q))
		}
	}
}

func TestAClosureJustAfterTheCoverIsNotPaidByItself(t *testing.T) {
	t.Parallel()
	l := ledgerAmended(t, ledgerByIncident, record.Cancel, "{}")
	if q := l.claim("p", ledgerLasted(3*ledgerDay, 200)); q.Paid != 0 || q.Outcome().Ruling.Note != contract.OutsideCover {
		t.Errorf("it is %s", ledgerTell(q))
	}
}

// Under its own terms, which cover nothing, 96 hours and 97 are equivalent. Under its incident's, they are a tier apart.
func TestAttackMovingALaterPartAcrossAnEarlierThreshold(t *testing.T) {
	t.Parallel()
	l := ledgerAmended(t, ledgerByIncident, record.Cancel, "{}")
	l.claim("p", ledgerLasted(ledgerDay, 53))
	l.mind = func(d kernel.Duty) conduct {
		if d.To < 5 {
			return conduct{answer: ledgerLasted(3*ledgerDay, 97)}
		}
		return conduct{answer: ledgerLasted(3*ledgerDay, 96)}
	}
	for i := range 30 {
		if q := l.await(l.ask("p", fmt.Sprint("try-", i)), time.Minute); q == nil || q.Paid != 0 {
			t.Fatalf("try %d is %s", i, ledgerTell(q))
		}
	}
}

// Honest readings of a beginning lie on both sides of the last moment at which earlier terms are looked at.
func TestEarlierTermsThatCannotApplyDivideNobody(t *testing.T) {
	t.Parallel()
	l := ledgerAmended(t, ledgerByIncident, record.Amend, `{"params":{"payout":9000}}`)
	l.skipTo(10 * ledgerDay)
	l.mind = func(d kernel.Duty) conduct {
		return conduct{answer: ledgerLasted(2*ledgerDay+time.Duration(95+d.To%2*2)*time.Hour, 53)}
	}
	if q := l.await(l.ask("p", "gale"), time.Minute); q == nil || q.Paid != 9000 {
		t.Errorf("it is %s", ledgerTell(q))
	}
}

// A first part has been paid. The owner then writes terms on which validators could not agree, or which cannot be worked out.
// They do not judge the later part, so they must not be able to void a claim on it.
func TestAttackVoidingALaterPartWithTermsThatDoNotJudgeIt(t *testing.T) {
	t.Parallel()
	for name, changes := range map[string][]string{
		"control":                      {`{"payout":1}`},
		"a threshold between readings": {`{"threshold":200}`},
		"the same, and then put back":  {`{"threshold":200}`, `{"threshold":48}`},
		"a division by zero":           {`{"threshold":0}`},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLedgerHall(t, 16)
			l.must("payer", record.Publish, "", strings.Replace(ledgerByIncident, "4 * params.payout", "192 * params.payout / params.threshold", 1))
			l.create("tiered", "p", `{"threshold":48,"payout":1000,"cover":1000000}`)
			l.skipTo(2 * ledgerDay)
			l.claim("p", ledgerLasted(ledgerDay, 53))
			for _, params := range changes {
				l.must("payer", record.Amend, "p", `{"params":`+params+`}`)
			}
			l.skipTo(12 * ledgerDay)
			l.mind = func(d kernel.Duty) conduct {
				return conduct{answer: ledgerLasted(3*ledgerDay+12*time.Hour, 200+int(d.To)%2)}
			}
			q := l.await(l.ask("p", "later"), time.Minute)
			if q == nil || q.Paid != 3000 || q.Outcome().Ruling != (contract.Ruling{Award: 4000, Note: contract.EarlierTerms}) {
				t.Fatalf("it is %s", ledgerTell(q))
			}
			exported := must(new(dossier.GroundsOf(l.hall, q)).CaseOf(q))
			if ruling, err := exported.Rule(q.Outcome().Ruled(exported.Template()).Answer); ruling != q.Outcome().Ruling {
				t.Errorf("by its export, the ruling is %+v, %v", ruling, err)
			}
		})
	}
}

// Both claims are in flight, so the second is also ruled on under the owner's new threshold, which its bound lies across.
// It is a report that pays all the same, so an appeal that finds the pages gone must not undo it.
func TestAttackAppealingALaterPartWhoseReportHasVanished(t *testing.T) {
	t.Parallel()
	l := ledgerAmended(t, ledgerByIncident, record.Amend, `{"params":{"threshold":500}}`)
	l.pages["first"], l.pages["later"] = ledgerLasted(ledgerDay, 53), fmt.Sprintf(`{"began":%q,"hours":"over 200"}`, ledgerAt(3*ledgerDay))
	l.ask("p", "first")
	id := l.ask("p", "later")
	for l.hall.Record(id).Status == certificate.Pending {
		l.block()
	}
	delete(l.pages, "later")
	l.must("payer", record.Appeal, id.String(), "")
	if q := l.await(id, time.Minute); q == nil || q.Paid != 3000 {
		t.Errorf("it is %s", ledgerTell(q))
	}
}

// Honest validators put a closure's beginning an hour apart, and the owner has amended the policy in between. On either reading 1,000 is due.
func TestAnAmendmentBetweenHonestBeginningsVoidsNoClaim(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 16)
	l.must("payer", record.Publish, "", ledgerByIncident)
	l.createToChange("tiered", `{"threshold":48,"payout":1000,"cover":50000}`)
	l.book(ledgerDay+30*time.Minute, record.Amend, `{"params":{"threshold":47}}`)
	l.skipTo(12 * ledgerDay)
	l.mind = func(d kernel.Duty) conduct {
		return conduct{answer: ledgerLasted(ledgerDay+time.Duration(d.To%2)*time.Hour, 53)}
	}
	if q := l.await(l.ask("p", "storm"), 5*time.Minute); q == nil || q.Paid != 1000 {
		t.Errorf("it is %s", ledgerTell(q))
	}
}

// The same among 200, where half are more than liars and slips could be. The payer appeals whatever is accepted.
func TestHonestBeginningsOnBothSidesOfAnAmendmentArePaid(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change        string
		after, before int // how many put the beginning there; the rest are silent
		paid          int64
	}{
		"half and half":              {`{"threshold":47}`, 100, 100, 100},
		"more before a raise":        {`{"cover":50000}`, 90, 110, 100},
		"more after a raise":         {`{"cover":50000}`, 110, 90, 1000},
		"liars outvote a few":        {`{"cover":50000}`, 66, 60, 0},
		"liars, slips and an outage": {`{"cover":50000}`, 80, 75, 100},
		"liars and slips":            {`{"cover":50000}`, 80, 120, 100},
		"the awards are unlike":      {`{"payout":1001}`, 100, 100, 0},
	} {
		l := newLedgerHall(t, 200)
		l.must("payer", record.Publish, "", ledgerByIncident)
		l.createToChange("tiered", `{"threshold":48,"payout":1000,"cover":100}`)
		l.book(ledgerDay+30*time.Minute, record.Amend, `{"params":`+c.change+`}`)
		l.skipTo(12 * ledgerDay)
		l.mind = func(d kernel.Duty) conduct {
			switch v := int(d.To); {
			case v < c.after:
				return conduct{answer: ledgerLasted(ledgerDay+time.Hour, 53)}
			case v < c.after+c.before:
				return conduct{answer: ledgerLasted(ledgerDay, 53)}
			}
			return conduct{answer: "silent"}
		}
		id := l.ask("p", "storm")
		for range 3 * time.Minute / blockTime {
			if q := l.hall.Record(id); q != nil && q.Status == certificate.Accepted && q.Appeals == nil {
				l.must("payer", record.Appeal, id.String(), "")
			}
			l.block()
		}
		if l.paidOn("p") != c.paid {
			t.Errorf("%s: it is %s", name, ledgerTell(l.ended[id]))
		}
	}
}

// straddled asks among 200, under a policy that was amended half an hour into the second day.
func straddled(t *testing.T, amendment string, answer func(v int) string) *certificate.Question {
	l := newLedgerHall(t, 200)
	l.must("payer", record.Publish, "", ledgerByIncident)
	l.createToChange("tiered", `{"threshold":48,"payout":1000,"cover":100}`)
	l.book(ledgerDay+30*time.Minute, record.Amend, amendment)
	l.skipTo(12 * ledgerDay)
	l.mind = func(d kernel.Duty) conduct { return conduct{answer: answer(int(d.To))} }
	return l.await(l.ask("p", "storm"), 5*time.Minute)
}

// The honest divide evenly, and all give one award. A third deny it, find nothing, or stay silent.
func TestLiarsStopNoClaimWhoseBeginningsStraddleAnAmendment(t *testing.T) {
	t.Parallel()
	for _, lie := range []string{ledgerLasted(ledgerDay, 12), "nothing", "silent"} {
		if q := straddled(t, `{"params":{"threshold":47}}`, evenlyBeside(lie)); q == nil || q.Paid != 100 {
			t.Errorf("with liars who say %s, it is %s", lie, ledgerTell(q))
		}
	}
}

// Either half could be the liars and one slip, with the silent honest. One would be owed 100, and the other 1,000.
func TestASpanAcrossAChangeOfLimitIsPaidWhatBothLeave(t *testing.T) {
	t.Parallel()
	if q := straddled(t, raisedCover, evenlyBeside("silent")); q == nil || q.Status != certificate.Final || q.Paid != 100 {
		t.Errorf("it is %s", ledgerTell(q))
	}
}

func evenlyBeside(lie string) func(v int) string {
	return func(v int) string {
		if v < 66 {
			return lie
		}
		return ledgerLasted(ledgerDay+time.Duration(v%2)*time.Hour, 53)
	}
}

const raisedCover = `{"params":{"cover":50000}}`

// Liars and slips put the beginning after a raised limit, and outnumber the honest seats that are there. Nobody appeals.
func TestLiarsDoNotChooseTheTermsOfAClaim(t *testing.T) {
	t.Parallel()
	q := straddled(t, raisedCover, func(v int) string {
		switch {
		case v < 75:
			return ledgerLasted(ledgerDay+time.Hour, 53)
		case v < 140:
			return ledgerLasted(ledgerDay, 53)
		}
		return "no-model"
	})
	if q != nil && q.Paid > 100 {
		t.Errorf("it is %s", ledgerTell(q))
	}
}

// So an answer is not upheld by one with the same award under different terms.
func TestABeginningThatIsCorrectedAcrossAnAmendmentGetsItsOwnLimit(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 16)
	l.must("payer", record.Publish, "", ledgerByIncident)
	l.createToChange("tiered", `{"threshold":48,"payout":1000,"cover":100}`)
	l.book(ledgerDay+30*time.Minute, record.Amend, `{"params":{"cover":50000}}`)
	l.skipTo(12 * ledgerDay)
	l.pages["storm"] = ledgerLasted(ledgerDay+time.Hour, 53)
	id := l.ask("p", "storm")
	for l.hall.Record(id).Status == certificate.Pending {
		l.block()
	}
	l.pages["storm"] = ledgerLasted(ledgerDay, 53)
	l.must("payer", record.Appeal, id.String(), "")
	if q := l.await(id, time.Minute); q == nil || q.Paid != 100 {
		t.Errorf("it is %s", ledgerTell(q))
	}
}

// A shock of 7.1 on day 1 is claimed on day 7. The feed has changed by the payer's appeal.
func TestAnAppealDoesNotTakeALaterShockForACorrection(t *testing.T) {
	t.Parallel()
	elsewhere := func(at time.Duration) any {
		shock := feedShock(at, 3).(map[string]any)
		shock["geometry"] = map[string]any{"coordinates": []any{90.0, 0.0}}
		return shock
	}
	main, aftershock, afterAsking := feedShock(ledgerDay, 7.1), feedShock(6*ledgerDay, 3), 7*ledgerDay+5*time.Second
	for name, c := range map[string]struct {
		feed []any
		paid int64
	}{
		"a stronger one has come since":                   {[]any{main, feedShock(afterAsking, 7.4)}, 50000},
		"it has rolled off, and another has come since":   {[]any{aftershock, feedShock(afterAsking+2*ledgerDay, 4)}, 50000},
		"it is corrected, behind one that has come since": {[]any{feedShock(ledgerDay, 5), feedShock(afterAsking+8*ledgerDay, 7.4)}, 0},
		"it is corrected to less than its aftershock":     {[]any{feedShock(ledgerDay, 2), aftershock}, 0},
		"it is withdrawn from a feed that reaches back":   {[]any{aftershock, elsewhere(time.Hour)}, 0},
		"it is redated to after the cover":                {[]any{feedShock(5*ledgerDay, 7.1)}, 0},
	} {
		if q := appealOnFeeds(t, []any{main, aftershock}, c.feed); q.Status != certificate.Final || q.Paid != c.paid {
			t.Errorf("%s: %s, want %d", name, ledgerTell(q), c.paid)
		}
	}
}

// appealOnFeeds returns how a claim of day 7 ends, if it is heard on one feed and the payer's appeal on another.
func appealOnFeeds(t *testing.T, first, second []any) *certificate.Question {
	l := newLedgerHall(t, 4, func(cfg *hall.Config) { cfg.AppealWindow = time.Minute })
	l.publishExample("earthquake_cover")
	l.create("earthquake_cover", "p", `{"feed":"http://agency.example/week.json","east":20,"tiers":[{"magnitude":7,"payout":50000}]}`, `"cover":{"until":`+insuredAt(3*ledgerDay)+`}`)
	l.skipTo(7 * ledgerDay)
	l.feed(first...)
	id := l.must("claimant", record.Ask, "p", "{}")
	l.run(10 * time.Second)
	l.feed(second...)
	l.must("payer", record.Appeal, id.String(), "")
	return l.await(id, 5*time.Minute)
}

// The feed's only shock is corrected from 7.1 to 5, and put ten minutes later. It would look the same if that were an aftershock.
func TestAnAppealSeesACorrectionThatMovesAFeedsOldestRowLater(t *testing.T) {
	t.Parallel()
	if q := appealOnFeeds(t, []any{feedShock(ledgerDay, 7.1)}, []any{feedShock(ledgerDay+10*time.Minute, 5)}); q.Paid != 0 {
		t.Errorf("the report that was corrected stands: %s", ledgerTell(q))
	}
}

// inConflict reports whether a claim was neither paid nor denied, since its sources conflict. It can be made again.
func inConflict(q *certificate.Question) bool {
	return q.Status == certificate.Final && q.Paid == 0 && strings.Contains(string(q.Outcome().Answer), "sources_conflict")
}

// A shock of 4 has rolled off the feed, and the agency has listed a 7.1 that came before the claim.
func TestAnAppealSeesAStrongerShockOnceTheReportHasRolledOff(t *testing.T) {
	t.Parallel()
	if q := appealOnFeeds(t, []any{feedShock(time.Hour, 4)}, []any{feedShock(2*ledgerDay, 7.1)}); !inConflict(q) {
		t.Errorf("the weaker shock stands: %s", ledgerTell(q))
	}
}

// A true shock of 7.1 has rolled off the feed, and there is only an aftershock that was not there before. It may be the same row, revised.
func TestAnAppealDoesNotTakeAnAftershockForACorrection(t *testing.T) {
	t.Parallel()
	for _, at := range []time.Duration{6 * ledgerDay, 7*ledgerDay + 5*time.Second} {
		if q := appealOnFeeds(t, []any{feedShock(ledgerDay, 7.1)}, []any{feedShock(at, 3)}); !inConflict(q) {
			t.Errorf("the aftershock decided it: %s", ledgerTell(q))
		}
	}
}

// The sites' pages on the latest closure have gone on to the next, which began before the claim.
func TestAnAppealDoesNotTakeALaterClosureForACorrection(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 4, func(cfg *hall.Config) { cfg.AppealWindow = time.Minute })
	l.publishExample("port_closure")
	l.create("port_closure", "p", fmt.Sprintf(`{"sites":%s,"place":"kessa","threshold_hours":48,"payout":5000,"cover":9000}`, insuredSites))
	l.skipTo(10 * ledgerDay)
	l.allAnswer(`{"closed":true,"hours":55,"began":` + insuredAt(ledgerDay) + `}`)
	id := l.must("claimant", record.Ask, "p", "{}")
	l.run(10 * time.Second)
	l.allAnswer(`{"closed":true,"hours":3,"began":` + insuredAt(9*ledgerDay) + `}`)
	l.must("payer", record.Appeal, id.String(), "")
	if q := l.await(id, 5*time.Minute); !inConflict(q) {
		t.Errorf("another closure decided it: %s", ledgerTell(q))
	}
}

// The first part's terms fail on any closure over 96 hours. They need not count, so they take nothing from a later part.
func TestEarlierTermsThatFailVoidNoLaterPart(t *testing.T) {
	t.Parallel()
	source := strings.Replace(ledgerByIncident, "4 * params.payout", "4 * params.payout / (params.threshold - 48)", 1)
	l := ledgerAmended(t, source, record.Amend, `{"params":{"threshold":49}}`)
	l.claim("p", ledgerLasted(ledgerDay, 53))
	if q := l.tryClaim("p", ledgerLasted(3*ledgerDay, 200)); q == nil || q.Paid != 3000 {
		t.Errorf("it is %s", ledgerTell(q))
	}
}

package hall_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

func insuredShock(at time.Duration, magnitude float64) string {
	return fmt.Sprintf(`{"magnitude":%v,"began":%s}`, magnitude, insuredAt(at))
}

func insuredMarket(closes string) string {
	return fmt.Sprintf(`{"feeds":%s,"articles":["/news/*"],"event":"The bridge opens to traffic.","words":["bridge"],
		"opens":"2027-01-15","closes":%q,"pot":1000}`, insuredSites, closes)
}

// stateOf returns the state of a policy's newest terms.
func (s *stage) stateOf(id string) string {
	c := s.hall.Books().Contract(id)
	return string(c.State(len(c.History) - 1))
}

const insuredWatch = `"watch":{"every":"10s"}`

// insuredSide is one side of a market, as an author might still write it.
const insuredSide = `name: side
params: {backed: bool}
sources: '["http://a.example/bridge", "http://b.example/bridge"]'
prompt: Has the bridge opened, and if so when?
answer: {happened: bool, when: {type: time, only_if: happened}}
equivalence: {happened: exact, when: {within: 24h}}
deadline: {at: 'timestamp("2027-04-03T00:00:00Z")', answer: {happened: false}}
award: 'answer.happened == params.backed ? 1000 : 0'
pays: once
audit: all
`

// The event happens, and Yes is paid. Weeks later the feeds no longer list the reports.
// At the deadline the watch must not take that silence for news, and have No paid as well.
func TestAWatchPaysBothSidesOfAMarket(t *testing.T) {
	t.Parallel()
	happened := `{"happened":true,"when":` + insuredAt(ledgerDay) + `}`
	for name, later := range map[string]string{"control": happened, "the feeds roll over": "nothing"} {
		t.Run(name, func(t *testing.T) {
			n := newLedgerHall(t, 16)
			n.must("payer", record.Publish, "", insuredSide)
			n.create("side", "yes", `{"backed":true}`, insuredWatch)
			n.create("side", "no", `{"backed":false}`, insuredWatch)
			n.skipTo(2 * ledgerDay)
			n.reportFor(time.Minute, happened)
			if n.paidOn("yes") != 1000 || n.paidOn("no") != 0 {
				t.Fatalf("Yes was paid %d, and No %d", n.paidOn("yes"), n.paidOn("no"))
			}
			n.skipTo(30 * ledgerDay)
			n.reportFor(time.Minute, later)
			n.skipTo(80 * ledgerDay)
			n.reportFor(time.Minute, later)
			if n.paidOn("no") != 0 {
				t.Errorf("Yes was paid %d, and No %d; the watch has %s", n.paidOn("yes"), n.paidOn("no"), n.findingOf("no"))
			}
		})
	}
}

// The first outcome closes the example market, whether a watch or a party asks, and whatever is reported later.
func TestBothSidesOfTheExampleMarketArePaidByHand(t *testing.T) {
	t.Parallel()
	happened := `{"happened":true,"when":` + insuredAt(70*ledgerDay) + `}`
	for name, c := range map[string]struct {
		first, later, winner string
		paid                 int64
		watch                []string
	}{
		"a report turns up":          {"nothing", happened, "no", 0, nil},
		"a report turns up, watched": {"nothing", happened, "no", 0, []string{insuredWatch}},
		"a report vanishes":          {happened, "nothing", "yes", 1000, nil},
		"a report vanishes, watched": {happened, "nothing", "yes", 1000, []string{insuredWatch}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newLedgerHall(t, 16)
			n.publishExample("event_market")
			n.create("event_market", "bridge", insuredMarket("2027-03-31"), c.watch...)
			n.skipTo(80 * ledgerDay)
			if n.reportFor(time.Minute, c.first); c.watch == nil {
				n.claimWith("bridge", "{}", c.first)
			}
			n.skipTo(85 * ledgerDay)
			n.reportFor(time.Minute, c.later)
			n.claimWith("bridge", "{}", c.later)
			if state := n.stateOf("bridge"); n.paidOn("bridge") != c.paid || state != `{"winner":"`+c.winner+`"}` {
				t.Errorf("Yes was paid %d, and the state is %s", n.paidOn("bridge"), state)
			}
		})
	}
}

func TestAMatchWhoseResultIsChangedPaysOneSide(t *testing.T) {
	t.Parallel()
	n := newLedgerHall(t, 16)
	n.publishExample("match_market")
	n.create("match_market", "final", `{"sites":`+insuredSites+`,"match":"cup","home":"Orvik","away":"Kessa","pot":900}`)
	n.claimWith("final", "{}", `{"result":"home"}`)
	n.claimWith("final", "{}", `{"result":"away"}`)
	if state := n.stateOf("final"); n.paidOn("final") != 900 || state != `{"result":"home"}` {
		t.Errorf("it paid %d, and the state is %s", n.paidOn("final"), state)
	}
}

// The tutorial's contract. A renewal empties its list of the inspections that it has paid for, so that cannot be what it goes by.
func TestARenewalPaysForTheSameInspectionAgain(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]record.Kind{"control": record.Amend, "renewed": record.Renew} {
		t.Run(name, func(t *testing.T) {
			n := newLedgerHall(t, 16)
			n.publishExample("inspection_score")
			n.create("inspection_score", "bakery", `{"sites":`+insuredSites+`,"premises":"north-bakery","zone":"UTC","pass_mark":70,"bonus":400}`,
				`"cover":{"until":`+insuredAt(365*ledgerDay)+`}`)
			n.skipTo(30 * ledgerDay)
			const passed = `{"score":86,"held":"2027-02-01"}`
			n.claimWith("bakery", `{"inspection":"2027-q1"}`, passed)
			n.offer(n.sign("payer", change, "bakery", `{"until":`+insuredAt(730*ledgerDay)+`}`))
			n.skipTo(366 * ledgerDay)
			if again := n.claimWith("bakery", `{"inspection":"2027-q1"}`, passed); again.Paid != 0 || n.paidOn("bakery") != 400 {
				t.Errorf("one inspection was paid %d in all: %s", n.paidOn("bakery"), ledgerTell(again))
			}
		})
	}
}

// "pays: once pays once in the life of the contract, as a market or a bounty does."
func TestABountyIsWonTwice(t *testing.T) {
	t.Parallel()
	n := newLedgerHall(t, 16)
	n.publishExample("bounty")
	n.create("bounty", "csv", `{"sites":`+insuredSites+`,"bounty":"csv-import","criteria":["It imports every sample file."],"reward":1000}`)
	// The sponsor books a higher reward for next month, in case nobody has won by then.
	n.offer(n.sign("payer", record.Amend, "csv", `{"params":{"reward":5000},"from":`+insuredAt(30*ledgerDay)+`}`))
	const meets = `{"meets":true,"reason":"All criteria are met."}`
	first := n.claimWith("csv", `{"submission":"pr-38", "sha256": "b9d2815b40a23d33fc8275beb3b05986aa3c33c4"}`, meets)
	n.skipTo(31 * ledgerDay)
	second := n.claimWith("csv", `{"submission":"pr-41", "sha256": "9d9e2c5d64aacd6b867318fedc47ff1bcddd39a7"}`, meets)
	if c := n.hall.Books().Contract("csv"); first.Paid != 1000 || second.Paid != 0 {
		t.Errorf("the first was paid %d and the second %d; the state is %s", first.Paid, second.Paid, c.State(len(c.History)-1))
	}
}

// insuredOngoing follows the reference: "too_early_if: use it where yes can come at once, but no only at the end".
const insuredOngoing = `name: ongoing
params: {place: slug, threshold: number, payout: int, notice: {type: duration, default: 0s}}
sources: '["http://a.example/" + params.place, "http://b.example/" + params.place]'
prompt: How long was {{ params.place }} closed?
answer: {began: time, hours: number}
equivalence: {began: {within: 2h}, hours: {within: 2}}
incident: {began: began, within: 72h}
too_early_if: answer.hours <= params.threshold
award: 'answer.hours > params.threshold ? params.payout : 0'
`

// "An incident is judged by the terms in force when it began." That goes for too_early_if and not_before too.
func TestAnAmendmentReachesBackward(t *testing.T) {
	t.Parallel()
	plain := strings.Replace(insuredOngoing, "too_early_if: answer.hours <= params.threshold\n", "", 1)
	notBefore := strings.Replace(plain, "award:", `not_before: timestamp("2027-01-01T00:00:00Z") + params.notice`+"\naward:", 1)
	for name, c := range map[string]struct{ source, change string }{
		"control":      {plain, `{"threshold":9999}`},
		"too_early_if": {insuredOngoing, `{"threshold":9999}`},
		"not_before":   {notBefore, `{"notice":"36500d"}`},
	} {
		t.Run(name, func(t *testing.T) {
			n := newLedgerHall(t, 16)
			n.must("payer", record.Publish, "", c.source)
			n.create("ongoing", "p", `{"place":"kessa","threshold":48,"payout":5000}`)
			n.skipTo(2 * ledgerDay) // the closure began a day ago
			n.offer(n.sign("payer", record.Amend, "p", `{"params":`+c.change+`}`))
			n.skipTo(60 * ledgerDay)
			if q := n.claimWith("p", "{}", `{"began":`+insuredAt(ledgerDay)+`,"hours":90}`); q.Paid != 5000 {
				t.Errorf("a closure of 90 hours that began before the amendment: %s", ledgerTell(q))
			}
		})
	}
}

// Each validator fetches another value of a figure that is still moving.
func TestAMovingFigureIsTooEarlyAndNoDisagreement(t *testing.T) {
	t.Parallel()
	const rule = "too_early_if: answer.hours <= params.threshold"
	notBefore := func(at time.Duration) string { return fmt.Sprintf("not_before: timestamp(%q)", ledgerAt(at)) }
	for _, c := range []struct {
		rule       string
		soon, want bool
	}{{rule, false, true}, {notBefore(3 * ledgerDay), true, true}, {notBefore(ledgerDay), false, false}} {
		l := newLedgerHall(t, 4)
		l.must("payer", record.Publish, "", strings.Replace(insuredOngoing, rule, c.rule, 1))
		l.create("ongoing", "p", `{"place":"kessa","threshold":48,"payout":5000}`)
		l.skipTo(2 * ledgerDay)
		l.mind = func(d kernel.Duty) conduct {
			if d.Early != c.soon {
				t.Errorf("%s: a seat is told that it is early: %t", c.rule, d.Early)
			}
			return conduct{answer: fmt.Sprintf(`{"began":%s,"hours":%d}`, insuredAt(ledgerDay), 10*d.To)}
		}
		q := l.await(l.must("claimant", record.Ask, "p", "{}"), 5*time.Minute)
		if early := q.Status == certificate.Final && string(q.Outcome().Answer) == contract.TooEarly.String(); early != c.want {
			t.Errorf("%s: %s", c.rule, ledgerTell(q))
		}
	}
}

// Without an incident or a watch, every term goes by when a question is asked. The first claim is still being heard when not_before is moved.
func TestNotBeforeCanBeAmendedWhereEveryAnswerPays(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 4)
	l.must("payer", record.Publish, "", strings.Replace(ledgerTiered, "params: {", "params: {opens: time, ", 1)+"not_before: params.opens\npays: every_time\n")
	l.create("tiered", "p", fmt.Sprintf(`{"threshold":48,"payout":1000,"cover":5000,"opens":%q}`, ledgerAt(0)))
	l.skipTo(5 * ledgerDay)
	l.pages["slow"] = "no-pages"
	id := l.ask("p", "slow")
	l.must("payer", record.Amend, "p", fmt.Sprintf(`{"params":{"opens":%q}}`, ledgerAt(50*ledgerDay)))
	l.pages["slow"] = ledgerLasted(ledgerDay, 53)
	first := l.await(id, 5*time.Minute)
	if second := l.claim("p", l.pages["slow"]); first == nil || first.Paid != 1000 || second.Paid != 0 {
		t.Errorf("the first claim is %s, and the second %s", ledgerTell(first), ledgerTell(second))
	}
}

// Silence fits an incident from before the change and one from after it, and they would need different times.
func TestNotBeforeCannotBeAmendedWhereIncidentsAreDated(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 4)
	l.must("payer", record.Publish, "", strings.Replace(ledgerByIncident, "params: {", "params: {opens: time, ", 1)+"not_before: params.opens\n")
	l.create("tiered", "p", fmt.Sprintf(`{"threshold":48,"payout":1000,"cover":5000,"opens":%q}`, ledgerAt(0)))
	if refusal := l.offer(l.sign("payer", record.Amend, "p", fmt.Sprintf(`{"params":{"opens":%q}}`, ledgerAt(50*ledgerDay)))); refusal == nil || !strings.Contains(refusal.Detail, "params.opens") {
		t.Errorf("it gets %v", refusal)
	}
}

// "More than three hours" reaches the tier of 180 minutes, whatever the higher tiers are.
func TestABoundIsAwardedNothingOnAPolicyWithManyTiers(t *testing.T) {
	t.Parallel()
	for _, tiers := range []int{3, 4, 5, 6, 7, 8} {
		t.Run(fmt.Sprint(tiers, " tiers"), func(t *testing.T) {
			var list []string
			for i := range tiers {
				list = append(list, fmt.Sprintf(`{"minutes":%d,"payout":%d}`, 120+60*i, 500*(i+1)))
			}
			n := newLedgerHall(t, 16)
			n.publishExample("flight_delay")
			n.create("flight_delay", "p", `{"sites":`+insuredSites+`,"place":"th204","cover":100000,"tiers":[`+strings.Join(list, ",")+`]}`)
			n.skipTo(2 * ledgerDay)
			if q := n.claimWith("p", "{}", `{"began":`+insuredAt(ledgerDay)+`,"minutes":"more than 3 hours"}`); q.Paid != 1000 {
				t.Errorf("1000 is owed at every length over 180 minutes: %s", ledgerTell(q))
			}
		})
	}
}

const insuredPort = `{"sites":` + insuredSites + `,"place":"kessa","threshold_hours":48,"payout":5000,"cover":100000}`

func insuredClosure(began time.Duration, hours float64) string {
	return fmt.Sprintf(`{"closed":true,"began":%s,"hours":%v}`, insuredAt(began), hours)
}

// A cancellation ends "any renewal that was booked", and with it that renewal's params and its waiting period.
func TestACancelledRenewalStillGoverns(t *testing.T) {
	t.Parallel()
	for name, booked := range map[string]string{
		"control":    "",
		"its params": `{"until":` + insuredAt(700*ledgerDay) + `,"params":{"payout":90000}}`,
		"its start":  `{"from":` + insuredAt(400*ledgerDay) + `,"until":` + insuredAt(700*ledgerDay) + `}`,
	} {
		t.Run(name, func(t *testing.T) {
			n := newLedgerHall(t, 16)
			n.publishExample("port_closure")
			n.create("port_closure", "p", insuredPort, `"cover":{"until":`+insuredAt(365*ledgerDay)+`}`)
			if booked != "" {
				n.must("payer", record.Renew, "p", booked)
			}
			n.must("payer", record.Cancel, "p", `{"from":`+insuredAt(30*ledgerDay)+`}`)
			n.must("payer", record.Renew, "p", `{"until":`+insuredAt(300*ledgerDay)+`}`) // reinstated, from day 30
			n.skipTo(110 * ledgerDay)
			if q := n.claimWith("p", "{}", insuredClosure(100*ledgerDay, 60)); q.Paid != 5000 {
				t.Errorf("a closure on day 100, in the cover of days 30 to 300: %s", ledgerTell(q))
			}
		})
	}
}

// An amendment with no date starts now, though the first version's cover, which was cancelled, would have begun later.
func TestAnAmendmentFromNowOnStartsLater(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]time.Duration{"control": 0, "first made for a later start": 90 * ledgerDay} {
		t.Run(name, func(t *testing.T) {
			l := ledgerPort(t, 20000, fmt.Sprintf(`"cover":{"from":%q}`, ledgerAt(first)))
			l.must("payer", record.Cancel, "p", "{}")
			l.must("payer", record.Renew, "p", fmt.Sprintf(`{"until":%q}`, ledgerAt(365*ledgerDay)))
			l.skipTo(10 * ledgerDay)
			l.must("payer", record.Amend, "p", `{"params":{"payout":8000}}`)
			l.skipTo(25 * ledgerDay)
			if q := l.claim("p", ledgerClosed(20*ledgerDay, 53)); q.Paid != 8000 {
				t.Errorf("the payout was raised to 8000 on day 10, and a closure on day 20 is %s", ledgerTell(q))
			}
		})
	}
}

// What a later incident is paid under a raised limit is not taken from an earlier incident's lower one.
func TestRaisingALimitTakesAnEarlierIncidentsPayment(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"control: no amendment", "control: claimed in order", "claimed late"} {
		t.Run(name, func(t *testing.T) {
			l := ledgerPort(t, 10000)
			early, late := ledgerClosed(10*ledgerDay, 53), ledgerClosed(30*ledgerDay, 53)
			l.skipTo(20 * ledgerDay)
			if name != "control: no amendment" {
				l.must("payer", record.Amend, "p", `{"params":{"payout":10000,"cover":50000}}`)
			}
			l.skipTo(40 * ledgerDay)
			if name != "control: claimed in order" {
				l.claim("p", late)
			}
			if q := l.claim("p", early); q.Paid != 5000 {
				t.Errorf("the closure of day 10 is %s. The policy has paid %d of its limit of 50000", ledgerTell(q), l.paidOn("p"))
			}
		})
	}
}

// An inspection in Sydney passes at 08:00, and the owner acts two hours later, when that day has not yet begun in UTC.
func TestAnOwnerCannotEscapeAnIncidentThatIsKnownByItsDate(t *testing.T) {
	t.Parallel()
	for kind, body := range map[record.Kind]string{record.Cancel: `{}`, record.Amend: `{"params":{"pass_mark":90}}`} {
		l := newLedgerHall(t, 4)
		l.publishExample("inspection_score")
		l.create("inspection_score", "p", `{"sites":`+insuredSites+`,"premises":"mill","zone":"Australia/Sydney","pass_mark":70,"bonus":400}`)
		l.skipTo(time.Date(2027, 1, 31, 23, 0, 0, 0, time.UTC).Sub(founded))
		l.must("payer", kind, "p", body)
		if q := l.claimWith("p", `{"inspection":"q1"}`, `{"score":80,"held":"2027-02-01"}`); q.Paid != 400 {
			t.Errorf("after %s it is %s", body, ledgerTell(q))
		}
		l.skipTo(40 * ledgerDay)
		later := l.claimWith("p", `{"inspection":"q1"}`, `{"score":80,"held":"2027-02-03"}`)
		if ruling := later.Outcome().Ruling; later.Paid != 0 || ruling.Award != 400 || len(later.Begun) != 1 {
			t.Errorf("after %s a later part is %s, and was known to follow %v", body, ledgerTell(later), later.Begun)
		}
	}
}

func TestATemplateThatDatesIncidentsByTheDayNeedsAZone(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 4)
	for _, zone := range []string{"", "zone: premises, ", "zone: nothing, "} {
		source := strings.Replace(string(examples.Source("inspection_score")), "zone: zone, ", zone, 1)
		if refusal := l.offer(l.sign("payer", record.Publish, "", source)); refusal == nil || !strings.Contains(fmt.Sprint(refusal), "incident.zone") {
			t.Errorf("with %q it gets %v", zone, refusal)
		}
	}
}

// The registers ignore case in addresses, so a claimant has many names for one inspection.
func TestAnInspectionIsPaidOnceForEachSpelling(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 16)
	l.must("payer", record.Publish, "", string(examples.Source("inspection_score")))
	l.create("inspection_score", "p", `{"sites":`+insuredSites+`,"premises":"mill","zone":"UTC","pass_mark":70,"bonus":400}`)
	l.skipTo(30 * ledgerDay)
	l.mind = func(kernel.Duty) conduct { return conduct{answer: `{"score":80,"held":"2027-02-01"}`} }
	for _, name := range []string{"2027-q1", "2027-q1", "2027-Q1"} {
		l.await(l.must("claimant", record.Ask, "p", fmt.Sprintf(`{"inspection":%q}`, name)), time.Minute)
	}
	if l.paidOn("p") != 400 {
		t.Errorf("one inspection, with a bonus of 400, was paid %d", l.paidOn("p"))
	}
}

// Once a booked renewal is cancelled, the period before it can be amended again, and still has its own state.
func TestAnAmendmentTakesNothingFromACancelledRenewal(t *testing.T) {
	t.Parallel()
	l := ledgerPort(t, 5000, fmt.Sprintf(`"cover":{"until":%q}`, ledgerAt(100*ledgerDay)))
	l.skipTo(5 * ledgerDay)
	l.claim("p", ledgerClosed(ledgerDay, 53))
	l.must("payer", record.Renew, "p", fmt.Sprintf(`{"until":%q,"params":{"payout":90000}}`, ledgerAt(200*ledgerDay)))
	l.must("payer", record.Cancel, "p", fmt.Sprintf(`{"from":%q}`, ledgerAt(50*ledgerDay)))
	l.must("payer", record.Amend, "p", `{"params":{"cover":7000}}`)
	l.skipTo(30 * ledgerDay)
	if q := l.claim("p", ledgerClosed(20*ledgerDay, 53)); q.Outcome().Ruling.Award != 5000 || q.Paid != 2000 {
		t.Errorf("2000 is left of the limit, and the closure is %s", ledgerTell(q))
	}
}

const refund = `
name: refund
args: {incident: {type: slug, default: latest}}
sources: '["http://a.example/" + args.incident, "http://b.example/" + args.incident]'
prompt: Has the ship arrived?
answer: {arrived: bool}
equivalence: {arrived: exact}
deadline: {at: 'timestamp("2020-01-01T00:00:00Z")', answer: {arrived: false}}
award: 'answer.arrived ? 0 : 100'
pays: once
`

// The count rules on "nothing reported", and writes the deadline's answer as the result. Settling must not find that too early.
func TestADeadlinesAwardIsAcceptedAndNotPaid(t *testing.T) {
	t.Parallel()
	for name, more := range map[string]string{"control": "", "too_early_if": "too_early_if: '!answer.arrived'"} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(t, 40)
			c.insure("refund", refund+more, "{}")
			c.agreeOn("nothing")
			if q := c.end(c.ask("refund", "x")); q.Paid != q.Outcome().Ruling.Award {
				t.Errorf("it was awarded %d, and is %s", q.Outcome().Ruling.Award, tellOf(q))
			}
		})
	}
}

func TestARaisedLimitGivesEarlierIncidentsNoMore(t *testing.T) {
	t.Parallel()
	l := ledgerPort(t, 7000)
	l.skipTo(20 * ledgerDay)
	l.must("payer", record.Amend, "p", `{"params":{"cover":16000}}`)
	l.skipTo(60 * ledgerDay)
	for _, c := range []struct{ day, paid int64 }{{30, 5000}, {5, 5000}, {10, 2000}, {40, 4000}, {15, 0}, {50, 0}} {
		if q := l.claim("p", ledgerClosed(time.Duration(c.day)*ledgerDay, 53)); q.Paid != c.paid {
			t.Errorf("the closure of day %d is %s, want %d paid", c.day, ledgerTell(q), c.paid)
		}
	}
	if state := string(l.hall.Books().Contract("p").State(0)); state != `{"claims_paid":4,"cover_left":0,"paid_so_far":16000}` {
		t.Errorf("the state is %s", state)
	}
}

func TestALimitThatWasLoweredAndPutBackKeepsItsOwnCount(t *testing.T) {
	t.Parallel()
	l := ledgerPort(t, 20000)
	for i, limit := range []int{5000, 20000} {
		l.skipTo(time.Duration(10+10*i) * ledgerDay)
		l.must("payer", record.Amend, "p", fmt.Sprintf(`{"params":{"cover":%d}}`, limit))
	}
	l.skipTo(40 * ledgerDay)
	l.claim("p", ledgerClosed(30*ledgerDay, 53))
	if q := l.claim("p", ledgerClosed(15*ledgerDay, 53)); q.Paid != 5000 {
		t.Errorf("the only closure under the lower limit is %s", ledgerTell(q))
	}
}

func TestAnAmendmentGivesNoCoverInAGapBeforeACancelledRenewal(t *testing.T) {
	t.Parallel()
	l := ledgerPort(t, 20000)
	l.must("payer", record.Cancel, "p", "{}")
	l.must("payer", record.Renew, "p", fmt.Sprintf(`{"from":%q,"until":%q}`, ledgerAt(100*ledgerDay), ledgerAt(200*ledgerDay)))
	l.must("payer", record.Cancel, "p", fmt.Sprintf(`{"from":%q}`, ledgerAt(50*ledgerDay)))
	if l.offer(l.sign("payer", record.Amend, "p", `{"params":{"payout":8000}}`)) == nil {
		t.Error("it was taken")
	}
}

// The first two limits were used up before the third was thought of.
func TestARaisedLimitDoesNotReopenLimitsThatWereUsedUp(t *testing.T) {
	t.Parallel()
	l := ledgerPort(t, 4000)
	for i, limit := range []int{5000, 50000} {
		l.skipTo(time.Duration(10+10*i) * ledgerDay)
		l.must("payer", record.Amend, "p", fmt.Sprintf(`{"params":{"cover":%d}}`, limit))
	}
	l.skipTo(40 * ledgerDay)
	for _, c := range []struct{ day, paid int64 }{{15, 5000}, {30, 5000}, {5, 0}} {
		if q := l.claim("p", ledgerClosed(time.Duration(c.day)*ledgerDay, 53)); q.Paid != c.paid {
			t.Errorf("the closure of day %d is %s, want %d paid", c.day, ledgerTell(q), c.paid)
		}
	}
}

// ledgerCostly has a policy whose settle is priced at over 2 ms, though it takes no time.
func ledgerCostly(t *testing.T, more ...string) *stage {
	l, list := newLedgerHall(t, 4), insuredList(44, "1")
	zero := "(false && " + list + ".all(a, " + list + ".all(b, a + b > 0)) ? 1 : 0)"
	l.must("payer", record.Publish, "", strings.NewReplacer("pay: math.least(award, math.greatest(params.cover - state.paid_so_far, 0))", "pay: >-\n    award + "+zero,
		"state.paid_so_far + paid}", "'state.paid_so_far + paid + "+zero+"'}").Replace(ledgerByIncident)+"limit: params.cover\n")
	l.create("tiered", "p", `{"threshold":48,"payout":1000,"cover":1}`, more...)
	return l
}

// "Its params can be amended from now on", in up to 256 versions.
func TestAPeriodCanHaveASeventeenthLimit(t *testing.T) {
	t.Parallel()
	const limits = 256
	l := ledgerPort(t, 1000)
	for i := 1; i < limits; i++ {
		l.skipTo(time.Duration(10*i) * ledgerDay)
		l.must("payer", record.Amend, "p", fmt.Sprintf(`{"params":{"cover":%d}}`, 1000*(i+1)))
	}
	l.skipTo(10 * limits * ledgerDay)
	for _, c := range []struct{ limit, paid int64 }{{256, 5000}, {17, 5000}, {3, 3000}, {1, 0}} {
		if q := l.claim("p", ledgerClosed(time.Duration(10*c.limit-8)*ledgerDay, 53)); q.Paid != c.paid {
			t.Errorf("the closure under limit %d is %s, want %d paid", c.limit, ledgerTell(q), c.paid)
		}
	}
}

func TestAPeriodThatIsCostlyToSettleCanHaveASeventeenthLimit(t *testing.T) {
	t.Parallel()
	l := ledgerCostly(t)
	for limit := 2; limit <= 17; limit++ {
		if refusal := l.offer(l.sign("payer", record.Amend, "p", fmt.Sprintf(`{"params":{"cover":%d}}`, limit))); refusal != nil {
			t.Errorf("limit %d gets %v", limit, refusal)
		}
	}
}

// POLICIES.md: what later incidents were paid under a raised limit is not held against an earlier one. Here the
// template takes for granted that no more than the limit has been paid, which is so on the earlier incident's own state.
func TestARaisedLimitMakesAnEarlierIncidentsClaimFail(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 16)
	l.must("payer", record.Publish, "", strings.Replace(ledgerByIncident, "math.greatest(params.cover - state.paid_so_far, 0)", "params.cover - state.paid_so_far", 1))
	l.create("tiered", "p", `{"threshold":48,"payout":1000,"cover":2000}`)
	l.skipTo(10 * ledgerDay)
	l.must("payer", record.Amend, "p", `{"params":{"cover":7000}}`)
	l.skipTo(40 * ledgerDay)
	for _, c := range []struct {
		day  time.Duration
		paid int64
	}{{20, 4000}, {1, 2000}, {30, 1000}, {5, 0}} {
		if q := l.claim("p", ledgerLasted(c.day*ledgerDay, 200)); q.Paid != c.paid {
			t.Errorf("the closure of day %d is %s, want %d paid", c.day, ledgerTell(q), c.paid)
		}
	}
}

// "The first resolution stands", though the market's cover is extended and the reports change.
func TestAnExtensionReopensNoMarket(t *testing.T) {
	t.Parallel()
	happened := `{"happened":true,"when":` + insuredAt(70*ledgerDay) + `}`
	for winner, reports := range map[string][2]string{"no": {"nothing", happened}, "yes": {happened, "nothing"}} {
		t.Run(winner, func(t *testing.T) {
			n := newLedgerHall(t, 16)
			n.publishExample("event_market")
			n.create("event_market", "bridge", insuredMarket("2027-03-31"), `"cover":{"until":`+insuredAt(82*ledgerDay)+`}`)
			n.must("payer", record.Amend, "bridge", `{"until":`+insuredAt(200*ledgerDay)+`}`)
			n.skipTo(80 * ledgerDay)
			n.claimWith("bridge", "{}", reports[0])
			n.skipTo(85 * ledgerDay)
			if q, state := n.claimWith("bridge", "{}", reports[1]), n.stateOf("bridge"); q.Paid != 0 || state != `{"winner":"`+winner+`"}` {
				t.Errorf("after the extension it paid %d, and the state is %s", q.Paid, state)
			}
		})
	}
}

// A renewal starts a fresh state, which would reopen a market.
func TestAPolicyThatPaysOnceCannotBeRenewed(t *testing.T) {
	t.Parallel()
	n := newLedgerHall(t, 16)
	n.publishExample("event_market")
	n.create("event_market", "bridge", insuredMarket("2027-03-31"), `"cover":{"until":`+insuredAt(82*ledgerDay)+`}`)
	refusal := n.offer(n.sign("payer", record.Renew, "bridge", `{"until":`+insuredAt(200*ledgerDay)+`}`))
	if refusal == nil || !strings.Contains(refusal.Detail, "a later until") {
		t.Errorf("it gets %v", refusal)
	}
}

const ledgerGraded = `
name: graded
params: {high: int, excess: {type: int, default: 0}, unread: {type: int, default: 0}}
args: {entry: {type: slug, default: first}}
sources: '["https://a.example/" + args.entry, "https://b.example/" + args.entry]'
prompt: Who won, and by how much?
answer: {side: {type: choice, of: [home, away]}, margin: number}
equivalence: {side: exact, margin: {within: 2}}
deadline: {at: 'timestamp("2027-04-03T00:00:00Z")', answer: {side: home, margin: 999}}
award: 'answer.margin > 96 ? 2 * params.high : answer.margin > 48 ? params.high : answer.margin > 10 ? 10 : 0'
pays: once
state: {winner: {type: text, initial: '""'}, total: {type: int, initial: 0}}
settle:
  pay: 'state.winner == "" ? math.greatest(award - params.excess, 0) : 0'
  state: {winner: 'state.winner == "" ? answer.side : state.winner', total: state.total + paid}`

func ledgerMargin(margin string) string { return `{"side":"home","margin":` + margin + `}` }

// Without an incident, terms go by when a question is asked. A first one shows the payer which way things are going.
func TestAPayerEscapesNoSolePaymentOnceItIsAsked(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 4)
	l.must("payer", record.Publish, "", ledgerGraded)
	l.create("graded", "p", `{"high":100}`)
	l.claimWith("p", "{}", ledgerMargin(`{"at_least":9.5,"at_most":11}`))
	for body, kind := range map[string]record.Kind{
		`{}`: record.Cancel, `{"params":{"excess":1}}`: record.Amend, `{"params":{"high":1}}`: record.Amend, `{"until":` + insuredAt(ledgerDay) + `}`: record.Amend,
	} {
		if l.offer(l.sign("payer", kind, "p", body)) == nil {
			t.Errorf("%v %s is taken", kind, body)
		}
	}
	l.skipTo(10 * ledgerDay)
	if l.claimWith("p", "{}", ledgerMargin("49")); l.paidOn("p") != 100 {
		t.Errorf("it is paid %d", l.paidOn("p"))
	}
}

// Without an incident, terms go by when the question was asked. The claim's sites are down for a moment, and the payer lowers the pot and asks itself.
func TestAPayerOvertakesAClaimOnAPolicyThatPaysOnce(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 4)
	l.must("payer", record.Publish, "", ledgerPaysOnce)
	l.create("tiered", "p", `{"threshold":48,"payout":1000,"cover":5000}`)
	l.pages["slow"], l.pages["quick"] = "no-pages", ledgerLasted(-ledgerDay, 53)
	id := l.ask("p", "slow")
	l.offer(l.sign("payer", record.Amend, "p", `{"params":{"payout":1}}`))
	l.must("payer", record.Ask, "p", `{"incident":"quick"}`)
	l.pass(10 * time.Second)
	l.pages["slow"] = l.pages["quick"]
	if q := l.await(id, 5*time.Minute); q == nil || q.Paid != 1000 || l.paidOn("p") != 1000 {
		t.Errorf("the claim is %s, and %d was paid in all", ledgerTell(q), l.paidOn("p"))
	}
}

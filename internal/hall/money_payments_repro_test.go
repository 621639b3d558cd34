package hall_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
)

func insuredShock(at time.Duration, magnitude float64) string {
	return fmt.Sprintf(`{"magnitude":%v,"began":%s}`, magnitude, insuredAt(at))
}

// The shocks of days 1 and 7 are one event, and that of day 9 is another. The shock of day 7 is
// nearer to the second event, so once that exists it is topped up a second time.
func TestAShockThatWasPaidIsPaidAgain(t *testing.T) {
	known.Bug(t, "M4")
	for name, laterEvent := range map[string]bool{"control": false, "after a later event": true} {
		t.Run(name, func(t *testing.T) {
			n := newInsurance(t)
			n.publishExample("earthquake_cover")
			n.policy("earthquake_cover", "quake", `{"feed":"http://agency.example/week.json","tiers":[{"magnitude":5,"payout":1000},{"magnitude":7,"payout":50000}]}`)
			n.skipTo(10 * insuredDay)
			first := n.claimWith("quake", `{"day":"2027-01-16"}`, insuredShock(insuredDay, 5.2))
			main := n.claimWith("quake", `{"day":"2027-01-22"}`, insuredShock(7*insuredDay, 7.4))
			if first.Paid != 1000 || main.Paid != 49000 {
				t.Fatalf("the first event was paid %d and %d", first.Paid, main.Paid)
			}
			if laterEvent {
				n.claimWith("quake", `{"day":"2027-01-24"}`, insuredShock(9*insuredDay, 5.1))
			}
			if again := n.claimWith("quake", `{"day":"2027-01-22"}`, insuredShock(7*insuredDay, 7.4)); again.Paid != 0 {
				t.Errorf("the very same claim was paid again: %s; %d in all", insuredResult(again), n.paidOn("quake"))
			}
		})
	}
}

func insuredMarket(backed, closes string) string {
	return fmt.Sprintf(`{"feeds":%s,"articles":["/news/*"],"event":"The bridge opens to traffic.","words":["bridge"],
		"opens":"2027-01-15","closes":%q,"backed":%q,"pot":1000}`, insuredSites, closes, backed)
}

const insuredWatch = `"watch":{"every":"10s"}`

// The event happens, and Yes is paid. Weeks later the feeds no longer list the reports.
// At the deadline the watch takes that silence for news, and has No paid as well.
func TestAWatchPaysBothSidesOfAMarket(t *testing.T) {
	known.Bug(t, "M5")
	happened := `{"happened":true,"when":` + insuredAt(insuredDay) + `}`
	for name, later := range map[string]string{"control": happened, "the feeds roll over": "nothing"} {
		t.Run(name, func(t *testing.T) {
			n := newInsurance(t)
			n.publishExample("event_market")
			n.policy("event_market", "yes", insuredMarket("yes", "2027-03-31"), insuredWatch)
			n.policy("event_market", "no", insuredMarket("no", "2027-03-31"), insuredWatch)
			n.skipTo(2 * insuredDay)
			n.reportFor(time.Minute, happened)
			if n.paidOn("yes") != 1000 || n.paidOn("no") != 0 {
				t.Fatalf("Yes was paid %d, and No %d", n.paidOn("yes"), n.paidOn("no"))
			}
			n.skipTo(30 * insuredDay)
			n.reportFor(time.Minute, later)
			n.skipTo(80 * insuredDay)
			n.reportFor(time.Minute, later)
			if n.paidOn("no") != 0 {
				t.Errorf("Yes was paid %d, and No %d; the watch has %s", n.paidOn("yes"), n.paidOn("no"), n.findingOf("no"))
			}
		})
	}
}

// The example says that its state keeps both sides from being paid "if a report turns up later".
// But each side is a contract, with a state of its own.
func TestBothSidesOfTheExampleMarketArePaidByHand(t *testing.T) {
	known.Bug(t, "M5")
	n := newInsurance(t)
	n.publishExample("event_market")
	n.policy("event_market", "yes", insuredMarket("yes", "2027-03-31"))
	n.policy("event_market", "no", insuredMarket("no", "2027-03-31"))
	n.skipTo(80 * insuredDay)
	no := n.claimWith("no", "{}", "nothing")
	n.skipTo(85 * insuredDay)
	yes := n.claimWith("yes", "{}", `{"happened":true,"when":`+insuredAt(70*insuredDay)+`}`)
	if no.Paid > 0 && yes.Paid > 0 {
		t.Errorf("No: %s. Yes: %s", insuredResult(no), insuredResult(yes))
	}
}

// The tutorial's contract. A renewal empties its list of the inspections that it has paid for.
func TestARenewalPaysForTheSameInspectionAgain(t *testing.T) {
	known.Bug(t, "M7")
	for name, change := range map[string]record.Kind{"control": record.Amend, "renewed": record.Renew} {
		t.Run(name, func(t *testing.T) {
			n := newInsurance(t)
			n.publishExample("inspection_score")
			n.policy("inspection_score", "bakery", `{"sites":`+insuredSites+`,"premises":"north-bakery","pass_mark":70,"bonus":400}`,
				`"cover":{"until":`+insuredAt(365*insuredDay)+`}`)
			n.claimWith("bakery", `{"inspection":"2027-q1"}`, `{"score":86}`)
			n.offer(change, "bakery", `{"until":`+insuredAt(730*insuredDay)+`}`)
			n.skipTo(366 * insuredDay)
			if again := n.claimWith("bakery", `{"inspection":"2027-q1"}`, `{"score":86}`); again.Paid != 0 {
				t.Errorf("one inspection was paid %d in all: %s", n.paidOn("bakery"), insuredResult(again))
			}
		})
	}
}

// "pays: once pays once in the life of the contract, as a market or a bounty does."
func TestABountyIsWonTwice(t *testing.T) {
	known.Bug(t, "M7")
	n := newInsurance(t)
	n.publishExample("bounty")
	n.policy("bounty", "csv", `{"sites":`+insuredSites+`,"bounty":"csv-import","criteria":["It imports every sample file."],"reward":1000}`)
	// The sponsor books a higher reward for next month, in case nobody has won by then.
	n.offer(record.Amend, "csv", `{"params":{"reward":5000},"from":`+insuredAt(30*insuredDay)+`}`)
	const meets = `{"meets":true,"reason":"All criteria are met."}`
	first := n.claimWith("csv", `{"submission":"pr-38"}`, meets)
	n.skipTo(31 * insuredDay)
	second := n.claimWith("csv", `{"submission":"pr-41"}`, meets)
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

// "An incident is judged by the terms in force when it began." But too_early_if, not_before
// and the deadline are read from the terms in force when the question is asked.
func TestAnAmendmentReachesBackward(t *testing.T) {
	known.Bug(t, "M9")
	plain := strings.Replace(insuredOngoing, "too_early_if: answer.hours <= params.threshold\n", "", 1)
	notBefore := strings.Replace(plain, "award:", `not_before: timestamp("2027-01-01T00:00:00Z") + params.notice`+"\naward:", 1)
	for name, c := range map[string]struct{ source, change string }{
		"control":      {plain, `{"threshold":9999}`},
		"too_early_if": {insuredOngoing, `{"threshold":9999}`},
		"not_before":   {notBefore, `{"notice":"36500d"}`},
	} {
		t.Run(name, func(t *testing.T) {
			n := newInsurance(t)
			n.send(record.Publish, "", c.source)
			n.policy("ongoing", "p", `{"place":"kessa","threshold":48,"payout":5000}`)
			n.skipTo(2 * insuredDay) // the closure began a day ago
			n.offer(record.Amend, "p", `{"params":`+c.change+`}`)
			n.skipTo(60 * insuredDay)
			if q := n.claimWith("p", "{}", `{"began":`+insuredAt(insuredDay)+`,"hours":90}`); q.Paid != 5000 {
				t.Errorf("a closure of 90 hours that began before the amendment: %s", insuredResult(q))
			}
		})
	}
}

// "More than three hours" reaches the tier of 180 minutes, whatever the higher tiers are.
func TestABoundIsAwardedNothingOnAPolicyWithManyTiers(t *testing.T) {
	known.Bug(t, "M12")
	for _, tiers := range []int{3, 4, 5, 6, 7, 8} {
		t.Run(fmt.Sprint(tiers, " tiers"), func(t *testing.T) {
			var list []string
			for i := range tiers {
				list = append(list, fmt.Sprintf(`{"minutes":%d,"payout":%d}`, 120+60*i, 500*(i+1)))
			}
			n := newInsurance(t)
			n.publishExample("flight_delay")
			n.policy("flight_delay", "p", `{"sites":`+insuredSites+`,"place":"th204","cover":100000,"tiers":[`+strings.Join(list, ",")+`]}`)
			n.skipTo(2 * insuredDay)
			if q := n.claimWith("p", "{}", `{"began":`+insuredAt(insuredDay)+`,"minutes":"more than 3 hours"}`); q.Paid != 1000 {
				t.Errorf("1000 is owed at every length over 180 minutes: %s", insuredResult(q))
			}
		})
	}
}

const insuredPort = `{"sites":` + insuredSites + `,"place":"kessa","threshold_hours":48,"payout":5000,"cover":100000}`

func insuredClosure(began time.Duration, hours float64) string {
	return fmt.Sprintf(`{"closed":true,"began":%s,"hours":%v}`, insuredAt(began), hours)
}

// A cancellation ends "any renewal that was booked", but that renewal's params and its waiting period live on.
func TestACancelledRenewalStillGoverns(t *testing.T) {
	known.Bug(t, "M8")
	for name, booked := range map[string]string{
		"control":    "",
		"its params": `{"until":` + insuredAt(700*insuredDay) + `,"params":{"payout":90000}}`,
		"its start":  `{"from":` + insuredAt(400*insuredDay) + `,"until":` + insuredAt(700*insuredDay) + `}`,
	} {
		t.Run(name, func(t *testing.T) {
			n := newInsurance(t)
			n.publishExample("port_closure")
			n.policy("port_closure", "p", insuredPort, `"cover":{"until":`+insuredAt(365*insuredDay)+`}`)
			if booked != "" {
				n.send(record.Renew, "p", booked)
			}
			n.send(record.Cancel, "p", `{"from":`+insuredAt(30*insuredDay)+`}`)
			n.send(record.Renew, "p", `{"until":`+insuredAt(300*insuredDay)+`}`) // reinstated, from day 30
			n.skipTo(110 * insuredDay)
			if q := n.claimWith("p", "{}", insuredClosure(100*insuredDay, 60)); q.Paid != 5000 {
				t.Errorf("a closure on day 100, in the cover of days 30 to 300: %s", insuredResult(q))
			}
		})
	}
}

// All shocks within 168 hours are one incident, and "an incident is judged by the terms in force when it
// began". But each later part of it is judged by the terms of its own moment, which the owner can by then choose.
func TestAnOwnerWrigglesOutOfAnIncidentThatHasBegun(t *testing.T) {
	known.Bug(t, "M9")
	for name, c := range map[string]struct {
		kind record.Kind
		body string
	}{"control": {record.Amend, `{"public":true}`}, "amend": {record.Amend, `{"params":{"tiers":[{"magnitude":5,"payout":1000}]}}`}, "cancel": {record.Cancel, "{}"}} {
		t.Run(name, func(t *testing.T) {
			n := newInsurance(t)
			n.publishExample("earthquake_cover")
			n.policy("earthquake_cover", "quake", `{"feed":"http://agency.example/week.json","tiers":[{"magnitude":5,"payout":1000},{"magnitude":7,"payout":50000}]}`)
			n.skipTo(insuredDay + time.Hour)
			n.claimWith("quake", "{}", insuredShock(insuredDay, 5.2))
			n.send(c.kind, "quake", c.body)
			n.skipTo(4 * insuredDay)
			if q := n.claimWith("quake", "{}", insuredShock(3*insuredDay, 7.4)); q.Paid != 49000 {
				t.Errorf("the main shock, two days into an incident that was covered and paid: %s", insuredResult(q))
			}
		})
	}
}

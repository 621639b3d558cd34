package hall_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
)

const ledgerSites = `["http://a.example","http://b.example","http://c.example"]`

// ledgerPort returns a hall with one policy "p" on the example port_closure, which pays 5,000 for over 48 hours.
func ledgerPort(t *testing.T, limit int, more string) *ledgerHall {
	l := newLedgerHall(t, 16)
	l.must("payer", record.Publish, "", string(examples.Source("port_closure")))
	l.create("port_closure", "p", fmt.Sprintf(`{"sites":%s,"place":"kessa","threshold_hours":48,"payout":5000,"cover":%d}`, ledgerSites, limit), more)
	return l
}

func ledgerClosed(began time.Duration, hours int) string {
	return fmt.Sprintf(`{"closed":true,"began":%q,"hours":%d}`, ledgerAt(began), hours)
}

// A watch's claim has a hearing of its own. If that finds less than the watch did, the watch claims again only for another finding.
func TestAWatchNeverClaimsAgainAfterAPassingMistake(t *testing.T) {
	known.Bug(t, "Y6")
	for _, when := range []string{"control", "while the claim is heard", "while the payer's appeal is heard"} {
		t.Run(when, func(t *testing.T) {
			l := ledgerPort(t, 20000, `,"watch":{"every":"1m"}`)
			l.skipTo(5 * ledgerDay)
			right, wrong := ledgerClosed(ledgerDay, 53), ledgerClosed(ledgerDay, 35)
			var wrongUntil time.Time
			l.mind = func(d kernel.Duty) conduct {
				isClaim := d.Asker.Submission.App == accounts.Watcher && !d.Asker.Limits.Check
				if isClaim && wrongUntil.IsZero() && (when == "while the claim is heard" || d.Appeal) {
					wrongUntil = l.now.Add(3 * time.Second)
				}
				if l.now.Before(wrongUntil) {
					return conduct{answer: wrong}
				}
				return conduct{answer: right}
			}
			for range time.Hour / blockTime {
				for _, n := range l.step().Notices {
					if n.Kind == kernel.Accepted && wrongUntil.IsZero() && when == "while the payer's appeal is heard" {
						l.request(l.sign("payer", record.Appeal, n.Question.ID.String(), ""))
					}
				}
			}
			if w := l.hall.Books().WatchOf(l.hall.Books().Contract("p")); l.paidOn("p") != 5000 {
				t.Errorf("the pages were wrong for 3 s. An hour later %d is paid, and the watch has the finding %s, trouble %q, and has opened %d claim",
					l.paidOn("p"), w.Finding, w.Trouble, w.Claims.Opened)
			}
		})
	}
}

// Without `incident`, terms go by when the question is asked. So a change to a policy changes what the watch's finding would pay it.
func TestAWatchDoesNotNoticeThatAPolicyHasChanged(t *testing.T) {
	known.Bug(t, "Y9")
	for _, order := range []string{"control", "amended after the finding"} {
		t.Run(order, func(t *testing.T) {
			l := newLedgerHall(t, 16)
			l.must("payer", record.Watch, "once-60", `{"every":"5s"}`)
			amend := func() { l.must("payer", record.Amend, "once-60", `{"params":{"threshold":48}}`) }
			if order == "control" {
				amend()
			}
			l.pages["latest"] = `{"hours":53}`
			l.runFor(time.Minute)
			if order != "control" {
				amend()
			}
			l.runFor(time.Hour)
			if l.paidOn("once-60") == 0 {
				byHand := l.await(l.must("payer", record.Ask, "once-60", "{}"), time.Minute)
				t.Errorf("the watch opened no claim in an hour, and one by hand is %s", ledgerTell(byHand))
			}
		})
	}
}

// An amendment with no date starts no earlier than the first version's cover did, even if that was cancelled and the cover now runs.
func TestAnAmendmentFromNowOnStartsLater(t *testing.T) {
	known.Bug(t, "Y10")
	for name, first := range map[string]time.Duration{"control": 0, "first made for a later start": 90 * ledgerDay} {
		t.Run(name, func(t *testing.T) {
			l := ledgerPort(t, 20000, fmt.Sprintf(`,"cover":{"from":%q}`, ledgerAt(first)))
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

// All versions of a period share what has been paid, but each has its own limit. So what a later incident is paid
// under a raised limit is taken from an earlier incident's lower one.
func TestRaisingALimitTakesAnEarlierIncidentsPayment(t *testing.T) {
	known.Bug(t, "Y7")
	for _, name := range []string{"control: no amendment", "control: claimed in order", "claimed late"} {
		t.Run(name, func(t *testing.T) {
			l := ledgerPort(t, 10000, "")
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

// A closure that joins an event only by the slack leaves no trace in it.
func TestAClosureThatIsRedatedWithinTheToleranceIsPaidTwice(t *testing.T) {
	known.Bug(t, "Y11")
	for name, corrected := range map[string]time.Duration{"control": 94 * time.Hour, "by four hours": 98 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			l := newLedgerHall(t, 16)
			l.must("payer", record.Publish, "", ledgerByIncident)
			l.create("tiered", "p", `{"threshold":48,"payout":1000,"cover":1000000}`, "")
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
	known.Bug(t, "H12")
	for name, between := range map[string]bool{"control": false, "with a third between them": true} {
		t.Run(name, func(t *testing.T) {
			l := newLedgerHall(t, 16)
			l.must("payer", record.Publish, "", string(examples.Source("outage_cause")))
			l.create("outage_cause", "p", `{"sites":`+ledgerSites+`,"place":"cloud","covered":["power"],"payout":1000,"cover":9000}`, "")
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

// The example knows an inspection by what the claimant calls it. Here the registers ignore case in addresses.
func TestAnInspectionIsPaidOnceForEachSpelling(t *testing.T) {
	known.Bug(t, "M7")
	l := newLedgerHall(t, 16)
	l.must("payer", record.Publish, "", string(examples.Source("inspection_score")))
	l.create("inspection_score", "p", `{"sites":`+ledgerSites+`,"premises":"mill","pass_mark":70,"bonus":400}`, "")
	l.mind = func(kernel.Duty) conduct { return conduct{answer: `{"score":80}`} }
	for _, name := range []string{"2027-q1", "2027-q1", "2027-Q1"} {
		l.await(l.must("claimant", record.Ask, "p", fmt.Sprintf(`{"inspection":%q}`, name)), time.Minute)
	}
	if l.paidOn("p") != 400 {
		t.Errorf("one inspection, with a bonus of 400, was paid %d", l.paidOn("p"))
	}
}

package hall_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// The example says: "A watch names none, and so asks about the latest closure."
func TestTheExamplePortReportsCannotBeWatched(t *testing.T) {
	t.Parallel()
	n := newLedgerHall(t, 16)
	n.publishExample("port_reports")
	n.create("port_reports", "p", `{"feeds":`+insuredSites+`,"articles":["/news/*"],"port":"Kessa","payout":5000}`)
	n.must("payer", record.Watch, "p", `{"every":"1m"}`)
}

// The pages count the hours of a closure as they pass, and it ends at 50. Every validator agrees at every check.
func TestAWatchMissesAClosureThatEndsJustOverTheThreshold(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ firstSeen, last int }{"control": {46, 51}, "ends at 50 hours": {46, 50}, "seen from its first hour": {1, 50}} {
		t.Run(name, func(t *testing.T) {
			n := newLedgerHall(t, 16)
			n.publishExample("port_closure")
			n.create("port_closure", "p", insuredPort, insuredWatch)
			for hours := c.firstSeen; hours <= c.last; hours++ {
				n.skipTo(ledgerDay + time.Duration(hours)*time.Hour)
				n.reportFor(time.Minute, insuredClosure(ledgerDay, float64(hours)))
			}
			n.pass(30 * time.Minute)
			if n.paidOn("p") != 5000 {
				t.Errorf("after %d hours, on a threshold of 48, %d was paid; the watch has %s", c.last, n.paidOn("p"), n.findingOf("p"))
			}
		})
	}
}

// A delay is announced before the flight is due to leave. The finding is worth nothing until then.
func TestAWatchMissesADelayThatWasAnnouncedAhead(t *testing.T) {
	t.Parallel()
	for name, announced := range map[string]time.Duration{"control": time.Hour, "announced ahead": -2 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			n := newLedgerHall(t, 16)
			n.publishExample("flight_delay")
			n.create("flight_delay", "p", `{"sites":`+insuredSites+`,"place":"th204","cover":100000,"tiers":[{"minutes":120,"payout":500}]}`, insuredWatch)
			delayed := `{"began":` + insuredAt(ledgerDay) + `,"minutes":240}`
			n.skipTo(ledgerDay + announced)
			n.reportFor(2*time.Minute, delayed)
			n.skipTo(ledgerDay + 8*time.Hour)
			n.reportFor(10*time.Minute, delayed)
			if n.paidOn("p") != 500 {
				t.Errorf("%d was paid; the watch has %s", n.paidOn("p"), n.findingOf("p"))
			}
		})
	}
}

// The sites are out of step for the seconds in which the watch's claim is heard, and then agree again.
func TestAWatchGivesUpAfterAnInconclusiveClaim(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]string{"control": insuredClosure(ledgerDay, 60), "the sources conflict": `{"inconclusive":"sources_conflict"}`} {
		t.Run(name, func(t *testing.T) {
			n := newLedgerHall(t, 16)
			n.publishExample("port_closure")
			n.create("port_closure", "p", insuredPort, insuredWatch)
			n.skipTo(5 * ledgerDay)
			n.allAnswer(insuredClosure(ledgerDay, 60))
			for i := 0; i < 100 && n.hall.Open() == 0; i++ {
				n.block()
			}
			n.reportFor(3*time.Second, meanwhile)
			n.reportFor(30*time.Minute, insuredClosure(ledgerDay, 60))
			if n.paidOn("p") != 5000 {
				t.Errorf("%d was paid; the watch has %s", n.paidOn("p"), n.findingOf("p"))
			}
		})
	}
}

// insuredPrice is the recipe "A price at any moment", with a model in place of the data mapping.
const insuredPrice = `name: price_reached
params: {symbol: slug, end: time, target: number}
sources: '"https://api.exchange.example/" + params.symbol + "/" + string(int(params.end))'
prompt: What was the highest price?
quorum: authority
answer: {highest: number}
equivalence: {highest: {within: 0.1%}}
too_early_if: answer.highest < params.target && asked <= params.end + minutes(1)
max_age: 0s
award: "answer.highest >= params.target ? 100 : 0"
pays: once
audit: all
`

// "All of your policies on one subject share one check, however their thresholds differ."
// So the check must not be resolved under the terms of whichever policy has the first id.
func TestOnePolicysTermsBlindAWatchForTheOthers(t *testing.T) {
	t.Parallel()
	t.Run("too_early_if", func(t *testing.T) {
		for name, other := range map[string]string{"control": "z-5000", "the other is first": "a-5000"} {
			t.Run(name, func(t *testing.T) {
				n := newLedgerHall(t, 16)
				n.must("payer", record.Publish, "", insuredPrice)
				for id, target := range map[string]int{"m-3000": 3000, other: 5000} {
					n.create("price_reached", id, fmt.Sprintf(`{"symbol":"eth","end":%s,"target":%d}`, insuredAt(30*ledgerDay), target),
						insuredWatch, `"cover":{"until":`+insuredAt(30*ledgerDay)+`}`)
				}
				n.reportFor(10*time.Minute, `{"highest":3500}`)
				finding := n.findingOf("m-3000")
				n.skipTo(31 * ledgerDay)
				n.pass(time.Minute)
				if n.paidOn("m-3000") != 100 {
					t.Errorf("the price reached 3500, and the target of 3000 was paid %d; the watch had %s", n.paidOn("m-3000"), finding)
				}
			})
		}
	})
	t.Run("an amended deadline", func(t *testing.T) {
		for name, closes := range map[string]string{"control": "2027-03-31", "later": "2099-12-31", "earlier": "2027-01-31"} {
			t.Run(name, func(t *testing.T) {
				n := newLedgerHall(t, 16)
				n.publishExample("event_market")
				n.create("event_market", "a-other", insuredMarket("2027-03-31"), insuredWatch)
				n.create("event_market", "no", insuredMarket("2027-03-31"), insuredWatch)
				n.offer(n.sign("payer", record.Amend, "a-other", `{"params":{"closes":"`+closes+`"}}`))
				n.skipTo(30 * ledgerDay)
				n.pass(2 * time.Minute)
				n.skipTo(80 * ledgerDay)
				n.pass(10 * time.Minute)
				if n.stateOf("no") != `{"winner":"no"}` {
					t.Errorf("nothing happened by the deadline, and the state is %s; the watch has %s", n.stateOf("no"), n.findingOf("no"))
				}
			})
		}
	})
}

// A closure cannot reach 48 hours until two days after it begins. A watch that stopped with the cover would miss every
// one that begins in its last two days, and an owner who saw one begin would have only to cancel.
func TestAWatchMissesACoveredClosureWhenTheCoverEnds(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		until  time.Duration
		cancel bool
	}{"control": {365 * ledgerDay, false}, "the cover runs out": {2 * ledgerDay, false}, "the owner cancels": {365 * ledgerDay, true}} {
		t.Run(name, func(t *testing.T) {
			n := newLedgerHall(t, 16)
			n.publishExample("port_closure")
			n.create("port_closure", "p", insuredPort, insuredWatch, `"cover":{"until":`+insuredAt(c.until)+`}`)
			n.skipTo(ledgerDay + 20*time.Hour)
			n.reportFor(time.Minute, insuredClosure(ledgerDay, 20))
			if c.cancel {
				n.must("payer", record.Cancel, "p", "{}")
			}
			n.skipTo(ledgerDay + 60*time.Hour)
			n.reportFor(10*time.Minute, insuredClosure(ledgerDay, 60))
			if n.paidOn("p") != 5000 {
				t.Errorf("a covered closure of 60 hours was paid %d; there is %s", n.paidOn("p"), n.findingOf("p"))
			}
		})
	}
}

// The book takes longer than one check to go through, so a pass that started again at each would never reach the last policy.
func TestAWatchNeverReachesTheEndOfALargeBook(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"control", "one policy is quarantined", "a policy is sold every five seconds"} {
		t.Run(name, func(t *testing.T) {
			n := newLedgerHall(t, 16)
			n.publishExample("port_closure")
			const everyFive = `"watch":{"every":"5s"}`
			high := strings.Replace(insuredPort, ":48,", ":96,", 1)
			for first := 0; first < 40_000; first += 1000 {
				var policies []string
				for i := range 1000 {
					own := strings.Replace(high, ":96,", fmt.Sprintf(":%d,", 96+first+i), 1) // or one ruling would do for all
					policies = append(policies, fmt.Sprintf(`{"id":"p%05d","params":%s,%s}`, first+i, own, everyFive))
				}
				n.must("payer", record.Create, "port_closure", "["+strings.Join(policies, ",")+"]")
			}
			n.create("port_closure", "z-owed", insuredPort, everyFive)
			for v := record.Validator(0); v < 16 && name == "one policy is quarantined"; v++ {
				order := record.OrderBody{Validator: v, Action: record.Quarantine, Target: "p00007"}
				n.say(0, v, record.Records{Requests: []record.Request{{Kind: record.Order, Body: order.Encode()}}})
			}
			n.skipTo(5 * ledgerDay)
			n.allAnswer(insuredClosure(ledgerDay, 60))
			for i := 0; i < 24 && n.paidOn("z-owed") == 0; i++ {
				n.pass(5*time.Second - blockTime)
				if strings.Contains(name, "sold") {
					n.create("port_closure", fmt.Sprint("new-", i), high, everyFive)
				} else {
					n.block()
				}
			}
			if w := n.hall.Books().WatchOf(n.hall.Books().Contract("z-owed")); n.paidOn("z-owed") != 5000 {
				t.Errorf("after two minutes the last policy has no claim, and the pass is at %q; the watch has %s", w.Claims.Cursor, n.findingOf("z-owed"))
			}
		})
	}
}

// A watch's claim has a hearing of its own. That finds less than the watch did, and than all its later checks do.
func TestAWatchNeverClaimsAgainAfterAPassingMistake(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"control", "while the claim is heard", "while the payer's appeal is heard"} {
		t.Run(when, func(t *testing.T) {
			l := ledgerPort(t, 20000, `"watch":{"every":"1m"}`)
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
				for _, n := range l.block().Notices {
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
	t.Parallel()
	for _, order := range []string{"control", "amended after the finding"} {
		t.Run(order, func(t *testing.T) {
			l := newLedgerHall(t, 16)
			l.must("payer", record.Watch, "once-60", `{"every":"5s"}`)
			amend := func() { l.must("payer", record.Amend, "once-60", `{"params":{"threshold":48}}`) }
			if order == "control" {
				amend()
			}
			l.pages["latest"] = `{"hours":53}`
			l.pass(time.Minute)
			if order != "control" {
				amend()
			}
			l.pass(time.Hour)
			if l.paidOn("once-60") == 0 {
				byHand := l.await(l.must("payer", record.Ask, "once-60", "{}"), time.Minute)
				t.Errorf("the watch opened no claim in an hour, and one by hand is %s", ledgerTell(byHand))
			}
		})
	}
}

const watchedLevel = `name: level
params: {last: {type: date, default: '2099-01-01'}}
args:
  over: {type: number, default: 100}
  until: {type: date, default: '2099-01-01'}
sources: '"https://gauge.example/" + (today < params.last ? today : params.last) + "/" + (today < args.until ? today : args.until)'
prompt: What was the level, and why?
quorum: authority
answer: {level: number, cause: text}
equivalence:
  level: {within: 1}
  cause: {principle: Both give the same cause.}
award: 'answer.level > args.over ? 700 : 0'
pays: once
`

func TestAWatchWhoseArgsAreChangedIsHeldAgainstTheFinding(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 7)
	l.must("payer", record.Publish, "", watchedLevel)
	l.create("level", "p", "{}", `"watch":{"every":"5s"}`)
	l.reportFor(time.Minute, `{"level":60,"cause":"rain"}`)
	l.must("payer", record.Watch, "p", `{"every":"5s","args":{"over":50}}`)
	l.pass(time.Minute)
	if l.paidOn("p") != 700 {
		t.Errorf("%d was paid; the watch has %s", l.paidOn("p"), l.findingOf("p"))
	}
}

// One season has ended and the other runs, so their addresses were the same only until the first ended.
func TestPoliciesShareAWatchOnlyIfTheirSubjectsAreTheSameOnEveryDay(t *testing.T) {
	t.Parallel()
	for name, ended := range map[string]struct{ params, args string }{
		"by a param": {`{"last":"2020-01-01"}`, "{}"},
		"by an arg":  {"{}", `{"until":"2020-01-01"}`},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLedgerHall(t, 7)
			l.must("payer", record.Publish, "", watchedLevel)
			l.create("level", "a-ended", ended.params, `"watch":{"every":"5s","args":`+ended.args+`}`)
			l.create("level", "runs", "{}", `"watch":{"every":"5s"}`)
			l.create("level", "runs-too", "{}", `"watch":{"every":"5s","args":{"over":500}}`)
			l.mind = func(d kernel.Duty) conduct {
				if strings.Contains(must(d.Case.Brief()).Sources[0], "2020") {
					return conduct{answer: `{"level":60,"cause":"rain"}`}
				}
				return conduct{answer: `{"level":400,"cause":"rain"}`}
			}
			l.pass(time.Minute)
			if l.paidOn("runs") != 700 || l.paidOn("a-ended") != 0 {
				t.Errorf("%d was paid, and %d for the season that has ended; the watch has %s", l.paidOn("runs"), l.paidOn("a-ended"), l.findingOf("runs"))
			}
			if w := l.hall.Books().WatchOf(l.hall.Books().Contract("runs")); w.Policies != 2 {
				t.Errorf("%d policies share the running season's watch", w.Policies)
			}
		})
	}
}

// Only its owner can end a watch, and one that has been dropped can sign nothing.
func TestDroppedApplicationsKeepAllTheRoomForWatches(t *testing.T) {
	t.Parallel()
	for name, hogs := range map[string]int{"control": 3, "four were dropped": 4} {
		t.Run(name, func(t *testing.T) {
			l := newLedgerHall(t, 4)
			l.unverified = true
			before, with := l.hall.Config(), l.hall.Config()
			for i := range hogs {
				with.Applications = append(slices.Clip(with.Applications), record.Application{Name: fmt.Sprint("hog-", i)})
			}
			l.change = &hall.Change{Config: with}
			l.block()
			for i := range hogs {
				var policies []string
				for j := range 500 {
					policies = append(policies, fmt.Sprintf(`{"id":"h%d-%d","params":{"threshold":48},"watch":{"every":"5s","args":{"incident":"i%d"}}}`, i, j, j))
				}
				l.must(fmt.Sprint("hog-", i), record.Create, "once", "["+strings.Join(policies, ",")+"]")
			}
			l.change = &hall.Change{Config: before}
			l.block()
			l.skipTo(365 * ledgerDay)
			l.pass(time.Minute)
			if refusal := l.offer(l.sign("payer", record.Watch, "once-48", `{"every":"7d"}`)); refusal != nil {
				t.Errorf("a year later, when no check has run for a year, the network's first other watch gets %q", refusal)
			}
		})
	}
}

// insuredDelivery pays a penalty unless a delivery is reported by day 78. A page that says it is on its way settles nothing.
const insuredDelivery = `name: delivery
sources: '["http://a.example/parcel", "http://b.example/parcel"]'
prompt: Where is the parcel?
answer: {status: {type: choice, of: [shipped, delivered, lost]}}
equivalence: {status: exact}
too_early_if: answer.status == "shipped"
deadline: {at: 'timestamp("2027-04-03T00:00:00Z")', answer: {status: lost}}
award: 'answer.status == "lost" ? 1000 : 0'
pays: once
`

func watchedDelivery(t *testing.T) *stage {
	n := newLedgerHall(t, 16)
	n.must("payer", record.Publish, "", insuredDelivery)
	n.create("delivery", "parcel", "{}", insuredWatch)
	return n
}

func TestAWatchClaimsADeadlinesAwardUnlessAReportHadSettledIt(t *testing.T) {
	t.Parallel()
	for report, want := range map[string]int64{"nothing": 1000, `{"status":"shipped"}`: 1000, `{"status":"delivered"}`: 0} {
		t.Run(report, func(t *testing.T) {
			n := watchedDelivery(t)
			n.reportFor(time.Minute, report)
			n.reportFor(time.Minute, "nothing")
			n.skipTo(80 * ledgerDay)
			if n.reportFor(time.Minute, "nothing"); n.paidOn("parcel") != want {
				t.Errorf("it was paid %d; the watch has %s", n.paidOn("parcel"), n.findingOf("parcel"))
			}
		})
	}
}

// The pages are wrong while the first claim is heard, and then are silent again.
func TestAWatchNeverClaimsADeadlinesAwardAgain(t *testing.T) {
	t.Parallel()
	n := watchedDelivery(t)
	n.skipTo(80 * ledgerDay)
	n.mind = func(d kernel.Duty) conduct {
		if !d.Asker.Limits.Check && len(n.ended) == 0 {
			return conduct{answer: `{"status":"shipped"}`}
		}
		return conduct{answer: "nothing"}
	}
	if n.pass(2 * time.Minute); len(n.ended) != 2 || n.paidOn("parcel") != 1000 {
		t.Errorf("it was paid %d; the watch has %s", n.paidOn("parcel"), n.findingOf("parcel"))
	}
}

// The watch has found that the event happened, and the reports have since vanished. A claim could only close a market on "no".
func TestAWatchClosesAMarketAgainstItsOwnFinding(t *testing.T) {
	t.Parallel()
	n := newLedgerHall(t, 16)
	n.publishExample("event_market")
	n.create("event_market", "first", insuredMarket("2027-03-31"), insuredWatch)
	n.create("event_market", "second", insuredMarket("2027-03-31"))
	n.skipTo(71 * ledgerDay)
	n.reportFor(time.Minute, `{"happened":true,"when":`+insuredAt(70*ledgerDay)+`}`)
	n.skipTo(80 * ledgerDay)
	n.reportFor(time.Minute, "nothing")
	n.must("payer", record.Watch, "second", `{"every":"10s"}`)
	if n.reportFor(time.Minute, "nothing"); n.stateOf("second") != `{"winner":"open"}` {
		t.Errorf("the state is %s; the watch has %s", n.stateOf("second"), n.findingOf("second"))
	}
}

// The later part begins a day after the cover has ended, and grows for two months.
func TestAWatchStaysWithALaterPartThatBeganAfterItsCover(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 16)
	l.must("payer", record.Publish, "", ledgerByIncident)
	l.create("tiered", "p", `{"threshold":48,"payout":1000,"cover":1000000}`, fmt.Sprintf(`%s,"cover":{"until":%q}`, insuredWatch, ledgerAt(2*ledgerDay)))
	for _, c := range []struct {
		day, began time.Duration
		hours      int
	}{{2, 1, 53}, {4, 3, 10}, {24, 3, 40}, {44, 3, 70}, {64, 3, 200}} {
		l.skipTo(c.day * ledgerDay)
		l.pages["latest"] = ledgerLasted(c.began*ledgerDay, c.hours)
		l.pass(time.Minute)
	}
	if l.paidOn("p") != 4000 {
		t.Errorf("it was paid %d", l.paidOn("p"))
	}
}

// The cover ends at 10:00 in Sydney on the day of an inspection, when that day has not yet begun in UTC.
func TestAWatchKeepsItsPaceForAnIncidentOnTheLastDayOfCover(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 16)
	l.publishExample("inspection_score")
	end := time.Date(2027, 1, 31, 23, 0, 0, 0, time.UTC).Sub(founded)
	l.create("inspection_score", "p", `{"sites":`+insuredSites+`,"premises":"mill","zone":"Australia/Sydney","pass_mark":70,"bonus":400}`,
		fmt.Sprintf(`"watch":{"every":"10s","args":{"inspection":"q1"}},"cover":{"until":%q}`, ledgerAt(end)))
	for _, day := range []time.Duration{25, 45} {
		l.skipTo(end + day*ledgerDay)
		l.reportFor(time.Minute, `{"score":60,"held":"2027-02-01"}`)
	}
	if every := l.hall.Books().WatchOf(l.hall.Books().Contract("p")).Every; every != 10*time.Second {
		t.Errorf("it checks every %v, with %s", every, l.findingOf("p"))
	}
}

// POLICIES.md: "A watched policy needs no claims."
func TestAWatchMissesAnIncidentThatIsFirstReportedLongAfterTheCover(t *testing.T) {
	t.Parallel()
	l := ledgerPort(t, 20000, fmt.Sprintf(`%s,"cover":{"until":%q}`, insuredWatch, ledgerAt(2*ledgerDay)))
	l.skipTo(33 * ledgerDay)
	l.pass(time.Minute)
	l.pages["latest"] = ledgerClosed(ledgerDay, 53)
	l.pass(time.Minute)
	if q := l.claim("p", l.pages["latest"]); q.Paid != 0 {
		t.Errorf("the watch had left %d unclaimed", q.Paid)
	}
}

// A covered shock is followed, before the next check, by a stronger one just after the cover. The feed gives the strongest.
func TestAWatchMissesAShockThatAnUncoveredOneHides(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 16)
	l.must("payer", record.Publish, "", string(examples.Source("earthquake_cover")))
	l.create("earthquake_cover", "p", `{"feed":"http://agency.example/week.json","tiers":[{"magnitude":6,"payout":1000}]}`,
		fmt.Sprintf(`"watch":{"every":"1h"},"cover":{"until":%q}`, ledgerAt(ledgerDay)))
	l.skipTo(ledgerDay + time.Hour)
	l.mind = func(d kernel.Duty) conduct {
		if strings.Contains(string(d.Asker.Submission.Args), "before") {
			return conduct{answer: insuredShock(ledgerDay-time.Minute, 6.5)}
		}
		return conduct{answer: insuredShock(ledgerDay+time.Minute, 6.6)}
	}
	l.pass(time.Minute)
	if q := l.await(l.must("claimant", record.Ask, "p", fmt.Sprintf(`{"before":%q}`, ledgerAt(ledgerDay))), time.Minute); q.Paid != 0 {
		t.Errorf("the watch had left %d unclaimed", q.Paid)
	}
}

// The feed is read as the example reads it. A stronger shock comes two minutes before or after a weaker, with a change of cover in between.
func TestAWatchLooksBehindAStrongerShock(t *testing.T) {
	t.Parallel()
	change := ledgerAt(ledgerDay)
	for name, c := range map[string]struct {
		cover, amendment string
		weaker           float64
		stronger         time.Duration // from the change
		paid             int64
		claims           int // in three rounds over the stretches on each side of the weaker shock
	}{
		"a main shock after the end":    {cover: `"until":"` + change + `"`, weaker: 6.5, stronger: time.Minute, paid: 9000, claims: 8},
		"a main shock before the start": {cover: `"from":"` + change + `"`, weaker: 6.5, stronger: -time.Minute, paid: 1000, claims: 10},
		"worse terms":                   {amendment: `{"tiers":[{"magnitude":7,"payout":1}]}`, weaker: 6.5, stronger: time.Minute, paid: 9000, claims: 12},
		"nothing is hidden":             {cover: `"until":"` + change + `"`, weaker: 5, stronger: time.Minute, claims: 3},
	} {
		l := newLedgerHall(t, 4)
		l.must("payer", record.Publish, "", string(examples.Source("earthquake_cover")))
		l.create("earthquake_cover", "p", `{"feed":"http://agency.example/week.json","tiers":[{"magnitude":6,"payout":1000},{"magnitude":7,"payout":9000}]}`,
			`"watch":{"every":"1m"},"cover":{`+c.cover+`}`)
		if c.amendment != "" {
			l.must("payer", record.Amend, "p", fmt.Sprintf(`{"from":%q,"params":%s}`, change, c.amendment))
		}
		l.feed(feedShock(ledgerDay-c.stronger, c.weaker), feedShock(ledgerDay+c.stronger, 7.5))
		l.skipTo(ledgerDay + time.Hour)
		if l.pass(15 * time.Minute); l.paidOn("p") != c.paid || len(l.final) != c.claims {
			t.Errorf("%s: %d claims were paid %d, want %d and %d", name, len(l.final), l.paidOn("p"), c.claims, c.paid)
		}
	}
}

func feedShock(at time.Duration, magnitude float64) any {
	properties := map[string]any{"mag": magnitude, "time": float64(founded.Add(at).UnixMilli())}
	return map[string]any{"properties": properties, "geometry": map[string]any{"coordinates": []any{0.0, 0.0}}}
}

// feed has every validator read these shocks as earthquake_cover does.
func (s *stage) feed(shocks ...any) {
	s.mind = func(d kernel.Duty) conduct {
		if answer := must(d.Case.MapAgain(0, shocks, d.Report, d.Beside)); answer.Inconclusive() == "" {
			return conduct{answer: string(answer.JSON()), beside: d.Case.Beside(0, shocks, answer)}
		}
		return conduct{answer: "nothing"}
	}
}

const quakeParams = `{"feed":"http://agency.example/week.json","tiers":[{"magnitude":6,"payout":1000}]}`

var quakeWithNotes = strings.Replace(string(examples.Source("earthquake_cover")), "\nargs:\n", "\nargs:\n  notes: {type: list, max: 256, of: time}\n", 1)

func watchWithNotes(n int) string {
	return `{"every":"1m","args":{"notes":[` + strings.Repeat(`"2027-01-01T00:00:00.00000000Z",`, n-1) + `"2027-01-01T00:00:00Z"]}}`
}

// Its args fit a question, but not with two more. It would miss a hidden shock in silence.
func TestAWatchThatCouldNotLookBehindIsRefused(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 4)
	l.must("payer", record.Publish, "", quakeWithNotes)
	l.create("earthquake_cover", "p", quakeParams)
	refusal := l.offer(l.sign("payer", record.Watch, "p", watchWithNotes(contract.MaxArgs/32-1)))
	if refusal == nil || refusal.Code != accounts.Invalid || !strings.Contains(refusal.Error(), "no room to look behind") {
		t.Errorf("it gets %v", refusal)
	}
}

// The policy "a" comes first in the pass, and its cover begins after the main shock. That of "b" has the main shock.
func TestALookBehindHoldsUpNoOtherPolicy(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		until string
		notes int // in the watch's args, of 32 bytes each
	}{
		"control":                  {ledgerAt(9 * ledgerDay), 1},
		"cover to the end of time": {"9999-12-31T23:59:59.999Z", 1},
		"just room for more args":  {ledgerAt(9 * ledgerDay), contract.MaxArgs/32 - 2},
	} {
		l := newLedgerHall(t, 4)
		l.must("payer", record.Publish, "", quakeWithNotes)
		watch := `"watch":` + watchWithNotes(c.notes)
		l.create("earthquake_cover", "a", quakeParams, watch, fmt.Sprintf(`"cover":{"from":%q,"until":%q}`, ledgerAt(ledgerDay), c.until))
		l.create("earthquake_cover", "b", quakeParams, watch)
		l.feed(feedShock(ledgerDay-time.Minute, 7.5), feedShock(ledgerDay+time.Minute, 6.5))
		l.skipTo(ledgerDay + time.Hour)
		if l.pass(5 * time.Minute); l.paidOn("a") != 1000 || l.paidOn("b") != 1000 {
			t.Errorf("%s: they were paid %d and %d; the watch has %s", name, l.paidOn("a"), l.paidOn("b"), l.findingOf("b"))
		}
	}
}

// The cover ends between a shock and a stronger one. A look behind keeps within both the cover and the watch's own args.
func TestAWatchWithArgsOfItsOwnLooksBehind(t *testing.T) {
	t.Parallel()
	for args, want := range map[string]int64{
		`null`:                                  1000,
		`{"before":"2028-01-01T00:00:00Z"}`:     1000,
		`{"from":"2027-01-01T00:00:00Z"}`:       1000,
		`{"from":` + insuredAt(ledgerDay) + `}`: 0,
	} {
		l := newLedgerHall(t, 4)
		l.publishExample("earthquake_cover")
		l.create("earthquake_cover", "p", quakeParams, `"watch":{"every":"1m","args":`+args+`}`, `"cover":{"until":`+insuredAt(ledgerDay)+`}`)
		l.feed(feedShock(ledgerDay-time.Minute, 6.5), feedShock(ledgerDay+time.Minute, 7.5))
		l.skipTo(ledgerDay + time.Hour)
		if l.pass(5 * time.Minute); l.paidOn("p") != want {
			t.Errorf("with %s it was paid %d; the watch has %s", args, l.paidOn("p"), l.findingOf("p"))
		}
	}
}

// The terms change seven times between a shock and a stronger one after the cover. The feed will not keep them for long.
func TestAWatchLooksBehindEachPeriodBeforeItRests(t *testing.T) {
	t.Parallel()
	for magnitude, want := range map[float64]struct {
		paid   int64
		claims int
	}{6.5: {1000, 25}, 5: {0, 24}} {
		l := newLedgerHall(t, 4)
		l.publishExample("earthquake_cover")
		l.create("earthquake_cover", "p", quakeParams, `"watch":{"every":"1m"}`, `"cover":{"until":`+insuredAt(8*time.Hour)+`}`)
		for i := range 7 {
			l.must("payer", record.Amend, "p", fmt.Sprintf(`{"from":%s,"params":{"tiers":[{"magnitude":6,"payout":%d}]}}`, insuredAt(time.Duration(1+i)*time.Hour), 999-i))
		}
		l.feed(feedShock(time.Minute, magnitude), feedShock(9*time.Hour, 7.5))
		l.skipTo(10 * time.Hour)
		if l.pass(15 * time.Minute); l.paidOn("p") != want.paid || len(l.final) > want.claims {
			t.Errorf("a shock of %v: %d claims were paid %d, want %+v", magnitude, len(l.final), l.paidOn("p"), want)
		}
	}
}

// The covered shock is in the farthest of twenty periods. Under the others, not even the stronger one would be paid.
func TestAWatchLooksBehindManyPeriods(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 4)
	l.publishExample("earthquake_cover")
	l.create("earthquake_cover", "p", quakeParams, `"watch":{"every":"1m"}`, `"cover":{"until":`+insuredAt(20*time.Hour)+`}`)
	for i := range 19 {
		l.must("payer", record.Amend, "p", fmt.Sprintf(`{"from":%s,"params":{"tiers":[{"magnitude":8,"payout":%d}]}}`, insuredAt(time.Duration(1+i)*time.Hour), 999-i))
	}
	l.feed(feedShock(time.Minute, 6.5), feedShock(21*time.Hour, 7.5))
	l.skipTo(22 * time.Hour)
	if l.pass(3 * time.Minute); l.paidOn("p") != 1000 {
		t.Errorf("%d claims were paid %d", len(l.final), l.paidOn("p"))
	}
}

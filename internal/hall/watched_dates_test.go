package hall_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// riverGauge has no incident, so its cover goes by the time of asking.
const riverGauge = `name: gauge
sources: '["http://a.example/river", "http://b.example/river"]'
prompt: How high is the river?
answer: {level: number}
equivalence: {level: {within: 0.5}}
award: 'answer.level >= 5.0 ? 1000 : 0'
pays: once
max_age: 0s
`

const (
	highWater, lowWater = `{"level":7}`, `{"level":2}`

	weeklyWatch = `"watch":{"every":"7d"}`
)

func coverUntil(d time.Duration) string { return `"cover":{"until":` + insuredAt(d) + `}` }

// hallWith has a twin, which is restored before each block.
func hallWith(t *testing.T, templates ...string) *stage {
	n := newLedgerHall(t, 4)
	n.alone = false
	for _, source := range templates {
		n.must("payer", record.Publish, "", source)
	}
	return n
}

func (s *stage) passTo(d time.Duration) { s.pass(founded.Add(d).Sub(s.now)) }

func (s *stage) watching(policy string) *accounts.Watch {
	return s.hall.Books().WatchOf(s.hall.Books().Contract(policy))
}

func (s *stage) passUntil(what string, isSo func() bool) {
	s.t.Helper()
	for limit := s.now.Add(2 * time.Minute); !isSo(); s.block() {
		if s.now.After(limit) {
			s.t.Fatalf("waited in vain for %s", what)
		}
	}
}

func (s *stage) awaitFinding(policy, answer string) {
	s.t.Helper()
	s.allAnswer(answer)
	s.passUntil("the finding "+answer, func() bool { return string(s.watching(policy).Finding) == answer })
}

func (s *stage) wantPaid(policy string, want int64) {
	s.t.Helper()
	if got := s.paidOn(policy); got != want {
		s.t.Errorf("%s was paid %d, want %d; it has %s", policy, got, want, s.findingOf(policy))
	}
}

func TestASweepKeepsItsDateThroughAPause(t *testing.T) {
	t.Parallel()
	n := hallWith(t, riverGauge)
	n.allAnswer(highWater)
	n.create("gauge", "a", "{}", coverUntil(time.Minute))
	n.create("gauge", "b", "{}", coverUntil(time.Minute))
	n.must("payer", record.AskAll, "a", "{}")
	taken := n.hall.Now().Unix
	n.skipTo(time.Hour)
	n.pass(30 * time.Second)
	n.wantPaid("a", 1000)
	n.wantPaid("b", 1000)
	for _, q := range n.final {
		if q.Asked.Unix != taken {
			t.Errorf("the claim on %s is dated %d, and its sweep %d", q.Contract, q.Asked.Unix, taken)
		}
	}
}

func TestAWatchsClaimKeepsTheDateOfItsCheck(t *testing.T) {
	t.Parallel()
	daily := strings.ReplaceAll(riverGauge, `/river"`, `/river/" + today`)
	for name, story := range map[string]struct{ template, cover string }{
		"cover ends":  {riverGauge, coverUntil(time.Minute)},
		"the day too": {daily, coverUntil(9 * ledgerDay)},
	} {
		t.Run(name, func(t *testing.T) {
			n := hallWith(t, story.template)
			n.create("gauge", "p", "{}", insuredWatch, story.cover)
			n.mind = func(d kernel.Duty) conduct {
				if strings.HasSuffix(must(d.Case.Brief()).Sources[0], founded.Add(ledgerDay).Format(time.DateOnly)) {
					return conduct{answer: lowWater}
				}
				return conduct{answer: highWater}
			}
			n.awaitFinding("p", highWater)
			n.skipTo(ledgerDay)
			n.pass(30 * time.Second)
			n.wantPaid("p", 1000)
		})
	}
}

func TestAWatchTakesALastLook(t *testing.T) {
	t.Parallel()
	const end = 30 * time.Second
	for name, story := range map[string]struct {
		watch string
		paid  int64
		play  func(*stage)
	}{
		"the river has risen": {weeklyWatch, 1000, func(n *stage) { n.allAnswer(highWater) }},
		"it has not":          {weeklyWatch, 0, func(*stage) {}},
		"the network was paused": {weeklyWatch, 1000, func(n *stage) {
			n.allAnswer(highWater)
			n.skipTo(ledgerDay)
		}},
		"the sites are down at first": {weeklyWatch, 1000, func(n *stage) {
			n.reportFor(2*time.Minute, "no-pages")
			n.reportFor(2*time.Minute, highWater)
		}},
		"it rises just too late": {`"watch":{"every":"5s"}`, 0, func(n *stage) {
			n.passTo(end + 2*time.Second)
			n.allAnswer(highWater)
		}},
		"it has risen by less than the tolerance": {insuredWatch, 1000, func(n *stage) {
			n.awaitFinding("p", `{"level":4.9}`)
			n.passTo(end - time.Second)
			n.allAnswer(`{"level":5.1}`)
		}},
		"the policy is cancelled": {weeklyWatch, 1000, func(n *stage) {
			n.allAnswer(highWater)
			n.must("payer", record.Cancel, "p", "{}")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n := hallWith(t, riverGauge)
			n.allAnswer(lowWater)
			n.must("payer", record.Create, "gauge", fmt.Sprintf(`[{"id":"p",%s,%s}]`, story.watch, coverUntil(end)))
			story.play(n)
			n.pass(end + 40*time.Second)
			n.wantPaid("p", story.paid)
			if n.watching("p") != nil {
				t.Error("it is still watched")
			}
		})
	}
}

func TestALastLookAtDeadSitesIsGivenUp(t *testing.T) {
	t.Parallel()
	n := hallWith(t, riverGauge)
	n.alone = true
	n.create("gauge", "p", "{}", weeklyWatch, coverUntil(time.Minute))
	if n.reportFor(90*time.Minute, "no-pages"); n.watching("p") != nil {
		t.Error("it is still watched")
	}
}

func TestAWatchChecksTheLastDayBeforeItIsOver(t *testing.T) {
	t.Parallel()
	n := hallWith(t, strings.ReplaceAll(riverGauge, `/river"`, `/river/" + today`))
	midnight := founded.Truncate(ledgerDay).Add(ledgerDay).Sub(founded)
	n.create("gauge", "p", "{}", weeklyWatch, coverUntil(midnight))
	n.mind = func(d kernel.Duty) conduct {
		if strings.HasSuffix(must(d.Case.Brief()).Sources[0], founded.Format(time.DateOnly)) {
			return conduct{answer: highWater}
		}
		return conduct{answer: lowWater}
	}
	n.skipTo(midnight - 70*time.Second)
	n.pass(90 * time.Second)
	n.wantPaid("p", 1000)
}

// overdueShip pays unless a ship is reported to have arrived.
const overdueShip = `name: ship
params: {ship: {type: slug, default: skua}, page: {type: slug, default: calls}, due: time}
sources: '["http://a.example/" + params.page, "http://b.example/" + params.page]'
prompt: Where is {{ params.ship }}?
answer: {status: {type: choice, of: [sailing, arrived, lost]}}
equivalence: {status: exact}
too_early_if: answer.status == "sailing"
deadline: {at: params.due, answer: {status: lost}}
award: 'answer.status == "lost" ? 1000 : 0'
pays: once
max_age: 0s
`

const shipArrived = `{"status":"arrived"}`

func dueIn(d time.Duration) string { return `{"due":` + insuredAt(d) + `}` }

func TestAWatchChecksAtADeadlineAndAtNotBefore(t *testing.T) {
	t.Parallel()
	n := hallWith(t, overdueShip, riverGauge+"not_before: 'timestamp("+insuredAt(20*time.Second)+")'\n")
	n.mind = func(d kernel.Duty) conduct {
		return conduct{answer: map[string]string{"ship": "nothing", "river": highWater}[d.Asker.Contract]}
	}
	n.create("ship", "ship", dueIn(20*time.Second), weeklyWatch)
	n.create("gauge", "river", "{}", weeklyWatch)
	n.pass(45 * time.Second)
	n.wantPaid("ship", 1000)
	n.wantPaid("river", 1000)
}

func TestAReportOutlastsAMoveAndANewWatch(t *testing.T) {
	t.Parallel()
	move := func(bodies ...string) func(*stage) {
		return func(n *stage) {
			for _, body := range bodies {
				n.must("payer", record.Move, "p", body)
			}
		}
	}
	const reworded, elsewhere = `{"template":"reworded"}`, `{"params":{"page":"other"}}`
	for name, story := range map[string]struct {
		report string
		paid   int64
		play   func(*stage)
	}{
		"other words":            {shipArrived, 0, move(reworded)},
		"other sources":          {shipArrived, 0, move(elsewhere)},
		"both, in turn":          {shipArrived, 0, move(reworded, elsewhere)},
		"a later deadline":       {shipArrived, 0, move(`{"params":` + dueIn(2*time.Hour) + `}`)},
		"another ship":           {shipArrived, 1000, move(`{"params":{"ship":"tern"}}`)},
		"replaced sources":       {shipArrived, 1000, move(`{"params":{"page":"other"},"earlier":"replace"}`)},
		"it had settled nothing": {`{"status":"sailing"}`, 1000, move(reworded)},
		"watched anew": {shipArrived, 0, func(n *stage) {
			n.must("payer", record.Watch, "p", "null")
			n.must("payer", record.Watch, "p", `{"every":"10s"}`)
		}},
		"a later report": {shipArrived, 1000, func(n *stage) {
			move(reworded)(n)
			n.awaitFinding("p", `{"status":"sailing"}`)
			n.allAnswer("nothing")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n := hallWith(t, overdueShip, strings.NewReplacer("name: ship", "name: reworded", "Where is", "What has become of").Replace(overdueShip))
			n.must("payer", record.Create, "ship", fmt.Sprintf(`[{"id":"p","params":%s,%s}]`, dueIn(time.Hour), insuredWatch))
			n.awaitFinding("p", story.report)
			n.allAnswer("nothing")
			story.play(n)
			n.skipTo(3 * time.Hour)
			n.pass(30 * time.Second)
			n.wantPaid("p", story.paid)
		})
	}
}

// launchMarket closes on the first answer.
const launchMarket = `name: launch
params: {due: time}
sources: '["http://a.example/launch", "http://b.example/launch"]'
prompt: Where is the rocket?
answer: {status: {type: choice, of: [waiting, launched, never]}}
equivalence: {status: exact}
too_early_if: answer.status == "waiting"
deadline: {at: params.due, answer: {status: never}}
award: 'answer.status == "launched" ? 100 : 0'
pays: once
audit: all
max_age: 0s
appeal_window: 4s
state: {closed: {type: bool, initial: "false"}}
settle: {pay: "state.closed ? 0 : award", state: {closed: "true"}}
`

// The sites correct a report while its claim is appealed, and have dropped the matter by the watch's next check.
func TestAnOverturnedFindingLetsAMarketClose(t *testing.T) {
	t.Parallel()
	n := hallWith(t, launchMarket)
	n.create("launch", "m", dueIn(time.Hour), insuredWatch)
	n.awaitFinding("m", `{"status":"launched"}`)
	var claim record.QuestionID
	n.mind = func(d kernel.Duty) conduct {
		switch {
		case d.Asker.Limits.Check || n.ended[claim] != nil:
			return conduct{answer: "nothing"}
		case d.Appeal:
			return conduct{answer: `{"status":"waiting"}`}
		}
		claim = d.Asker.ID
		return conduct{answer: `{"status":"launched"}`}
	}
	n.passUntil("the claim", func() bool { q := n.hall.Record(claim); return q != nil && q.Outcome() != nil })
	n.must("payer", record.Appeal, claim.String(), "")
	n.passUntil("its end", func() bool { return n.ended[claim] != nil })
	n.skipTo(2 * time.Hour)
	if n.pass(30 * time.Second); n.stateOf("m") != `{"closed":true}` || n.paidOn("m") != 0 {
		t.Errorf("its state is %s, and it was paid %d; the watch has %s", n.stateOf("m"), n.paidOn("m"), n.findingOf("m"))
	}
}

func TestAnUpgradePlansTheCheckAtADeadline(t *testing.T) {
	t.Parallel()
	r := removal{newLedgerHall(t, 4)}
	p := oldPolicy("p", oldRevision(record.Create, 0, endless, dueIn(20*time.Second), "{}"))
	p.Template, p.Watch = "ship", &stream.Watch{Every: accounts.MaxEvery, Pace: accounts.MaxEvery}
	r.carry(&stream.Template{Name: "ship", Owner: "payer", Source: []byte(overdueShip)}, p)
	if books := r.hall.Books(); !books.IsCheckedOffSchedule(books.Contract("p")) {
		t.Error("the upgrade's report would not name it")
	}
	r.reportFor(45*time.Second, "nothing")
	r.stage.wantPaid("p", 1000)
}

package hall_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
)

// The first insurer books a renewal under a template that ignores the feed, moves to the other's template, and cancels
// the renewal. Its policy must not join the other's subject by the terms of that, and then read a feed of its own.
func TestAnInsurerCannotCheckAnothersSubjectOnItsOwnPages(t *testing.T) {
	t.Parallel()
	s := newStorm(t, 7, 2)
	s.must(insurer(1), record.Publish, "", strike)
	s.must(insurer(0), record.Publish, "", strings.NewReplacer("name: strike", "name: decoy", "params.feed", `"any"`).Replace(strike))
	s.must(insurer(0), record.Create, "decoy", `[{"id":"decoy","params":{"feed":"own","payout":1,"cover":9},"cover":{"until":`+insuredAt(30*ledgerDay)+`},"watch":{"every":"5s"}}]`)
	s.must(insurer(0), record.Renew, "decoy", `{"until":`+insuredAt(60*ledgerDay)+`,"params":{"feed":"news"}}`)
	if refusal := s.offer(s.sign(insurer(0), record.Move, "decoy", `{"template":"strike"}`)); refusal == nil || !strings.Contains(refusal.Detail, "params.feed") {
		t.Fatalf("the move got %v", refusal)
	}
	s.must(insurer(0), record.Move, "decoy", `{"template":"strike","params":{"feed":"news"}}`)
	s.must(insurer(0), record.Cancel, "decoy", `{"from":`+insuredAt(20*ledgerDay)+`}`)
	s.must(insurer(1), record.Create, "strike", `[{"id":"p","params":{"feed":"news","payout":1000,"cover":1000},"cover":{"from":`+insuredAt(0)+`},"watch":{"every":"5s"}}]`)

	report := strikeAt(10)
	s.mind = func(d kernel.Duty) conduct {
		if strings.Contains(must(d.Case.Brief()).Sources[0], "news") {
			return conduct{answer: report}
		}
		return conduct{answer: `{"began":` + insuredAt(time.Hour) + `,"hours":1}`}
	}
	s.pass(20 * time.Second)
	if s.paidOn("p") != 1000 {
		t.Errorf("after four periods, %d was paid, and the watch has %s", s.paidOn("p"), s.findingOf("p"))
	}
	for range 3 * time.Minute / blockTime {
		if s.block(); !strings.Contains(s.findingOf("p"), `"hours":60`) {
			t.Fatalf("its pages report 60 hours, and the watch has %s", s.findingOf("p"))
		}
	}
}

// The report changes all the time, so many of the quick insurer's checks are followed by a sure one.
func TestAnInsurerDoesNotPayForAnothersPace(t *testing.T) {
	t.Parallel()
	s := newStorm(t, 40, 2)
	for i, every := range []string{"24h", "10s"} {
		s.sell(insurer(i), every, 1, func(int) (int, float64) { return 0, 999 })
	}
	s.skipTo(7 * ledgerDay) // so that the slow one has a turn
	for range 30 {
		s.hours += 5
		s.pass(10 * time.Second)
	}
	turns := map[string]int{}
	for _, owner := range s.checks {
		turns[owner]++
	}
	if turns[insurer(0)] > 2 || len(s.checks) < 40 {
		t.Errorf("in five minutes, the turns were %v", turns)
	}
}

// The first insurer's check finds the news, and its sure check is never answered.
func TestAnInsurerCannotBlindAnotherWithItsSureCheck(t *testing.T) {
	t.Parallel()
	s := newStorm(t, 40, 2)
	s.sell(insurer(0), "24h", 1, func(int) (int, float64) { return 0, 999 })
	s.sell(insurer(1), "24h", 1, onOnePort)
	s.mind = func(d kernel.Duty) conduct {
		if d.Asker.Owner == insurer(0) && d.Asker.Limits.Sure {
			return conduct{answer: "no-pages"}
		}
		return s.read(d)
	}
	s.hours = 60
	s.skipTo(7 * ledgerDay)
	if took := s.untilPaid(1); took > 6*time.Minute {
		t.Errorf("the other was paid after %v", took)
	}
}

// A winter is a storm in which three insurers change their books at random, and closures of two ports come and are corrected.
type winter struct {
	*storm
	*rand.Rand
	latest [2]closure
	outage bool
}

// A closure with no hours is not reported.
type closure struct {
	began time.Duration
	hours int
}

func (s *winter) read(d kernel.Duty) conduct {
	latest := s.latest[strings.Count(must(d.Case.Brief()).Sources[0], "port-1")]
	if s.outage {
		return conduct{answer: "no-pages"}
	} else if latest.hours == 0 {
		return conduct{answer: "nothing"}
	}
	return conduct{answer: insuredClosure(latest.began, float64(latest.hours))}
}

func (s *winter) anyThreshold() int { return 24 + 24*s.IntN(3) }

// change sends a request about some policy, which may be refused.
func (s *winter) change() {
	i := s.IntN(s.policies)
	id, owner := fmt.Sprint("p", i), s.hall.Books().Contract(fmt.Sprint("p", i)).Owner
	later := insuredAt(s.now.Sub(founded) + time.Duration(1+s.IntN(12))*ledgerDay)
	changes := []record.Request{
		s.sign(owner, record.Amend, id, fmt.Sprintf(`{"params":{"threshold_hours":%d}}`, s.anyThreshold())),
		s.sign(owner, record.Amend, id, `{"until":`+later+`}`),
		s.sign(owner, record.Amend, id, `{"public":true}`),
		s.sign(owner, record.Renew, id, `{"until":`+later+`}`),
		s.sign(owner, record.Cancel, id, `{}`),
		s.sign(owner, record.Move, id, fmt.Sprintf(`{"params":{"place":"port-%d"},"earlier":%q}`, s.IntN(2), []string{"keep", "offer", "replace"}[s.IntN(3)])),
		s.sign(owner, record.Watch, id, "null"),
		s.sign(owner, record.Watch, id, fmt.Sprintf(`{"every":"%ds"}`, 5+s.IntN(6))),
		s.sign(owner, record.Ask, id, `{}`),
	}
	s.request(changes[s.IntN(len(changes))])
}

func (s *winter) step() {
	switch port, policy := s.IntN(2), fmt.Sprint("p", s.IntN(s.policies)); s.IntN(24) {
	case 0:
		s.now = s.now.Add(5 * ledgerDay)
		s.latest[port] = closure{(s.now.Sub(founded) - 4*ledgerDay).Truncate(time.Hour), s.anyThreshold() + 6}
	case 1, 2:
		s.latest[port].hours = s.anyThreshold() + 6
	case 3:
		s.outage = !s.outage && s.IntN(2) == 0
	case 4:
		s.order([]record.OrderAction{record.Quarantine, record.Release}[s.IntN(2)], policy)
	case 5:
		s.block()
		s.sell(insurer(s.IntN(3)), "5s", 2, s.anyTerms)
	case 6:
		if s.IntN(4) == 0 {
			s.swapValidators(conduct{}, record.Validator(len(s.down)-7))
		}
	default:
		s.change()
	}
	s.pass(time.Duration(s.IntN(3)) * blockTime)
}

func (s *winter) anyTerms(int) (int, float64) { return s.IntN(2), float64(s.anyThreshold()) }

// FuzzAWinter has a twin restored at every block. No closure may be paid twice, and in the end a claim by hand must bring a watched policy nothing.
func FuzzAWinter(f *testing.F) {
	f.Add(uint64(1))
	f.Add(uint64(2))
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		s := &winter{storm: newStorm(t, 7, 3), Rand: rand.New(rand.NewPCG(seed, 0)), latest: [2]closure{{began: ledgerDay}, {began: ledgerDay}}}
		s.mind, s.alone, s.hints = s.read, false, true
		for i := range 3 {
			s.sell(insurer(i), "5s", 4, s.anyTerms)
		}
		for i := 0; i < 120 && s.now.Sub(founded) < 29*ledgerDay; i++ { // After that, a watch may slow.
			s.step()
		}
		s.outage = false
		for i := range s.policies {
			s.order(record.Release, fmt.Sprint("p", i))
		}
		s.alone = true
		s.pass(12 * time.Minute)
		s.wantNoneMissed()
		s.wantNonePaidTwice()
	})
}

func (s *winter) wantNoneMissed() {
	for i := range s.policies {
		c := s.hall.Books().Contract(fmt.Sprint("p", i))
		if q := s.await(s.must(c.Owner, record.Ask, c.ID, "{}"), time.Minute); q == nil {
			s.t.Errorf("a claim on %s does not end", c.ID)
		} else if c.Watch != nil && q.Paid > 0 {
			s.t.Errorf("%s was owed %d, and its watch has %s", c.ID, q.Paid, s.findingOf(c.ID))
		}
	}
}

func (s *winter) wantNonePaidTwice() {
	paid := map[string]int64{}
	for _, q := range s.final {
		incident := fmt.Sprint(q.Contract, " for the closure of ", q.Outcome().Began.First)
		if paid[incident] += q.Paid; paid[incident] > 100 {
			s.t.Errorf("%d was paid to %s", paid[incident], incident)
		}
	}
}

// A slow watcher is shown the same in each of its periods, and paid the same, with a quick rival as it is alone.
// Reports come, change and go between its checks, and its claims fall short, so that it wants them heard again.
func TestAWatcherIsShownOnlyTheChecksOfItsOwnSchedule(t *testing.T) {
	t.Parallel()
	const every, look = 4 * time.Minute, time.Minute
	watch := func(hasRival bool) (seen []string) {
		s := newStorm(t, 4, 2)
		s.mind = func(d kernel.Duty) conduct {
			if !d.Asker.Limits.Check && s.hours == 60 {
				return conduct{answer: insuredClosure(ledgerDay, 1)}
			}
			return s.read(d)
		}
		s.hours = 90
		if hasRival {
			s.sell(insurer(0), "5s", 1, func(int) (int, float64) { return 0, 999 })
		} else {
			s.sell(insurer(0), "7d", 1, func(int) (int, float64) { return 1, 999 })
		}
		s.pass(look)
		s.sell(insurer(1), every.String(), 1, onOnePort)
		shown := func() *accounts.Watch { return s.hall.Books().WatchOf(s.hall.Books().Contract("p1")) }
		first := shown().Due
		note := func() {
			w, minute := shown(), func(at int64) int64 { return max(at-first, -look.Milliseconds()) / look.Milliseconds() }
			seen = append(seen, fmt.Sprintln(minute(w.Checked), minute(w.Found), minute(w.Due), w.Trouble, w.Finding != nil, w.Claims.Opened, s.paidOn("p1")))
		}
		note()
		s.hours = 0
		s.pass(time.UnixMilli(first).Sub(s.now) + look/2)
		for _, hours := range []float64{90, 0, 0, 0, 90, 20, 20, 20, 90, 20, 60, 60, 60, 60, 60, 60, 90, 90, 90, 90, 90} {
			s.hours = hours
			s.pass(look)
			note()
		}
		s.pass(4 * every)
		note()
		if s.paidOn("p1") != 100 {
			t.Errorf("it was paid %d", s.paidOn("p1"))
		}
		return seen
	}
	if alone, beside := watch(false), watch(true); !slices.Equal(alone, beside) {
		t.Errorf("alone it saw\n%v\nand beside a rival\n%v", alone, beside)
	}
}

// To the rival, the correction is within the tolerance of its finding. The slow watcher has had no finding.
func TestAWatcherIsNotToldARivalsFindingInPlaceOfWhatItsCheckRead(t *testing.T) {
	t.Parallel()
	s := newStorm(t, 4, 2)
	s.hours = 46.5
	s.sell(insurer(0), "20s", 1, func(int) (int, float64) { return 0, 999 })
	s.pass(time.Minute)
	s.sell(insurer(1), "10m", 1, onOnePort)
	s.pass(time.UnixMilli(s.hall.Books().WatchOf(s.hall.Books().Contract("p1")).Due).Sub(s.now) - 2*time.Second)
	s.hours = 48.25
	s.pass(3 * time.Minute)
	if s.paidOn("p1") != 100 {
		t.Errorf("it was paid %d, and has %s", s.paidOn("p1"), s.findingOf("p1"))
	}
}

func TestAWatchersBillShowsNoRival(t *testing.T) {
	known.Bug(t, "OLD24", "beside a rival")
	turns := func(rivalsPort int) (paidFor int) {
		s := newStorm(t, 4, 2)
		s.sell(insurer(0), "10s", 1, func(int) (int, float64) { return rivalsPort, 999 })
		s.sell(insurer(1), "10s", 1, onOnePort)
		s.pass(4 * time.Minute)
		for _, owner := range s.checks {
			if owner == insurer(1) {
				paidFor++
			}
		}
		return paidFor
	}
	if alone, beside := turns(1), turns(0); alone != beside {
		t.Errorf("it paid for %d checks alone, and for %d beside a rival", alone, beside)
	}
}

// A rival has found that the parcel came, and the pages have vanished before another application watches it.
func lateWatchOfADelivery(t *testing.T) *stage {
	n := watchedDelivery(t)
	n.reportFor(time.Minute, `{"status":"delivered"}`)
	n.reportFor(time.Minute, "nothing")
	n.must("claimant", record.Create, "delivery", `[{"id":"late","params":{},`+insuredWatch+`}]`)
	n.skipTo(80 * ledgerDay)
	n.reportFor(time.Minute, "nothing")
	return n
}

func TestALateWatchClaimsNoDeadlinesAwardOverARivalsReport(t *testing.T) {
	t.Parallel()
	if paid := lateWatchOfADelivery(t).paidOn("late"); paid != 0 {
		t.Errorf("it was paid %d for a parcel that came", paid)
	}
}

func TestALateWatcherIsNotShownARivalsReport(t *testing.T) {
	known.Bug(t, "OLD24", "it is shown")
	if shown := lateWatchOfADelivery(t).findingOf("late"); strings.Contains(shown, "delivered") {
		t.Errorf("it is shown %s", shown)
	}
}

package hall_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A storm is a stage on which several insurers watch the same ports.
type storm struct {
	*stage
	hours    float64 // for which every port is reported closed, or 0
	policies int
	checks   map[record.HearingID]string // by whom each was asked
}

func insurer(i int) string { return fmt.Sprint("insurer-", i) }

func newStorm(t testing.TB, validators, insurers int) *storm {
	s := &storm{checks: map[record.HearingID]string{}}
	s.stage = newLedgerHall(t, validators, func(cfg *hall.Config) {
		cfg.MaxAge = time.Minute
		for i := range insurers {
			cfg.Applications = append(cfg.Applications, record.Application{Name: insurer(i)})
		}
	})
	s.mind = s.read
	s.publishExample("port_closure")
	s.skipTo(5 * ledgerDay)
	return s
}

// read gives each family of models a small bias.
func (s *storm) read(d kernel.Duty) conduct {
	if d.Asker.Limits.Check {
		s.checks[d.Hearing] = d.Asker.Owner
	}
	if s.hours == 0 {
		return conduct{answer: "nothing"}
	}
	return conduct{answer: insuredClosure(ledgerDay, s.hours+float64(d.To%4)/4)}
}

// sell makes some watched policies. terms gives the port and the threshold of each.
func (s *storm) sell(owner, every string, policies int, terms func(i int) (port int, threshold float64)) {
	const policy = `{"id":"p%d","params":{"sites":%s,"place":"port-%d","threshold_hours":%v,"payout":100,"cover":1000},"cover":{"from":%s},"watch":{"every":%q}}`
	for first := 0; first < policies; first += 500 {
		var list []string
		for i := first; i < min(first+500, policies); i++ {
			port, threshold := terms(i)
			list, s.policies = append(list, fmt.Sprintf(policy, s.policies, insuredSites, port, threshold, insuredAt(0), every)), s.policies+1
		}
		s.must(owner, record.Create, "port_closure", "["+strings.Join(list, ",")+"]")
	}
}

func onOnePort(int) (int, float64) { return 0, 48 }

// untilPaid returns how long it takes for so many claims to be final in all.
func (s *storm) untilPaid(claims int) (took time.Duration) {
	s.t.Helper()
	for ; len(s.final) < claims; took += blockTime {
		s.block()
		if took > 15*time.Minute {
			s.t.Fatalf("%d of %d claims are final", len(s.final), claims)
		}
	}
	return took
}

func TestInsurersTakeTurnsAtOneCheck(t *testing.T) {
	t.Parallel()
	s := newStorm(t, 7, 3)
	for i := range 3 {
		s.sell(insurer(i), "10s", 2, onOnePort)
	}
	s.pass(8 * time.Minute)
	turns := map[string]int{}
	for _, owner := range s.checks {
		turns[owner]++
	}
	if len(s.checks) != 48 || turns[insurer(0)] != 16 || turns[insurer(1)] != 16 || s.hall.Books().Checks != 8640 {
		t.Errorf("in 48 periods the turns were %v, and %d checks a day are counted", turns, s.hall.Books().Checks)
	}
	s.hours, s.alone = 60, false
	s.untilPaid(6)
	for i := range 6 {
		s.must(insurer(i/2), record.Watch, fmt.Sprint("p", i), "null")
	}
	if left := s.hall.Books().Checks; left != 0 {
		t.Errorf("%d checks a day are still counted", left)
	}
}

// The first insurer's checks are never answered, as if it kept its own line full.
func TestAnInsurerCannotBlindAnotherWithItsTurn(t *testing.T) {
	t.Parallel()
	for every, within := range map[time.Duration]time.Duration{10 * time.Second: 40 * time.Second, ledgerDay: 6 * time.Minute} {
		s := newStorm(t, 7, 2)
		s.sell(insurer(0), every.String(), 1, func(int) (int, float64) { return 0, 999 })
		s.sell(insurer(1), every.String(), 1, onOnePort)
		s.mind = func(d kernel.Duty) conduct {
			if d.Asker.Owner == insurer(0) {
				return conduct{answer: "no-pages"}
			}
			return s.read(d)
		}
		s.hours = 60
		s.skipTo(7 * ledgerDay)
		if took := s.untilPaid(1); took > within {
			t.Errorf("on a schedule of %v, the other was paid after %v", every, took)
		}
	}
}

func TestAStormPaysEachPolicyOnceThroughACorrection(t *testing.T) {
	t.Parallel()
	s := newStorm(t, 7, 3)
	for i := range 3 {
		s.sell(insurer(i), "5s", 6000, func(i int) (int, float64) { return i % 5, float64(24 + i%3*24) })
	}
	s.hours = 60
	s.untilPaid(1)
	s.hours = 66
	s.untilPaid(12_000)
	s.pass(time.Minute)
	paid := map[string]bool{}
	for _, q := range s.ended {
		if q.Paid != 100 || !q.Sure || q.Position != 1 || paid[q.Contract] {
			t.Fatalf("a claim on %s is %s", q.Contract, ledgerTell(q))
		}
		paid[q.Contract] = true
	}
	if len(paid) != 12_000 {
		t.Errorf("%d policies were paid", len(paid))
	}
}

func TestOneInsurersStormDoesNotHoldUpAnother(t *testing.T) {
	t.Parallel()
	s := newStorm(t, 4, 2)
	s.unverified = true
	s.sell(insurer(0), "5s", 70_000, func(i int) (int, float64) { return i % 50, float64(i) / 2000 })
	s.sell(insurer(1), "5s", 1, func(int) (int, float64) { return 50, 48 })
	s.must(insurer(1), record.Watch, "p70000", "null")
	s.hours = 60
	for s.hall.Open() < 5000 {
		s.block()
	}
	s.must(insurer(1), record.Watch, "p70000", `{"every":"5s"}`)
	for range 16 * time.Second / blockTime {
		s.must(insurer(0), record.Ask, "p0", `{"incident":"another"}`)
	}
	if s.paidOn("p70000") != 100 || len(s.final) > 70_000 {
		t.Errorf("the small insurer has been paid %d, after %d other claims", s.paidOn("p70000"), len(s.final))
	}
}

// Validators that are slower than the prices suppose show it by late seals.
func TestAStormWaitsForValidatorsThatFallBehind(t *testing.T) {
	t.Parallel()
	s := newStorm(t, 4, 2)
	s.unverified = true
	for i := range 2 {
		s.sell(insurer(i), "5s", 15_000, onOnePort)
	}
	s.hours = 60
	for s.hall.Open() == 0 {
		s.block()
	}
	var late []hall.Seal
	s.tamper = func(b *hall.Block) { late, b.Seals = append(late, b.Seals...), nil }
	s.pass(5 * time.Second)
	if s.hall.Open() > 12_000 {
		t.Errorf("%d claims were opened ahead of the seals", s.hall.Open())
	}
	s.tamper = func(b *hall.Block) { late, b.Seals = nil, append(late, b.Seals...) }
	s.untilPaid(30_000)
}

func TestAFindingThatPaysNobodyCostsARulingForEachKindOfTerms(t *testing.T) {
	t.Parallel()
	s := newStorm(t, 4, 1)
	s.sell(insurer(0), "5s", 20_000, func(i int) (int, float64) { return 0, float64(48 + i%10) })
	s.hours = 30
	var most time.Duration
	for range 20 * time.Second / blockTime {
		s.block()
		most = max(most, s.hall.Books().Accounts[insurer(0)].Asking-s.hall.Now().Clock)
	}
	if w := s.hall.Books().WatchOf(s.hall.Books().Contract("p0")); w.Finding == nil || w.Claims.Since != 0 || most > 5*time.Millisecond {
		t.Errorf("its owner owed up to %v, and the watch has %s", most, s.findingOf("p0"))
	}
}

// BenchmarkAStorm has twenty insurers' policies on 200 ports, each with a threshold of its own, of which five in six are owed.
func BenchmarkAStorm(b *testing.B) {
	const insurers, each, owed = 20, 6000, 100_000
	for _, validators := range []int{16, 400} {
		b.Run(fmt.Sprint(validators), func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				s := newStorm(b, validators, insurers)
				s.unverified = true
				for i := range insurers {
					s.sell(insurer(i), "10s", each, func(i int) (int, float64) { return i % 200, float64(i/5000*72) + float64(i)/1000 })
				}
				s.hours = 60
				b.StartTimer()
				b.ReportMetric(s.untilPaid(owed).Seconds(), "s-to-the-last")
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*owed), "µs/claim")
		})
	}
}

package judge_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A provider says when a call that comes at some time will end, and how.
type provider func(now time.Duration) (ends time.Duration, err error)

// A stint is what came of giving a judge with 128 slots more work than its provider can take.
type stint struct {
	replies, failures int
	health            []record.Health
}

func (st stint) slots() int { return int(st.health[len(st.health)-1].Slots) }

// overwork counts only the second half, by which the judge has had time to learn.
func overwork(t *testing.T, p provider, long time.Duration) (st stint) {
	s := newStage(edited("one"), 128)
	type outcome struct {
		call *judge.Call
		err  error
	}
	due, hearings := map[time.Duration][]outcome{}, 0
	for ; s.clock < long; s.clock += step {
		for ; hearings < len(s.votes)+200; hearings++ {
			s.play(t, fmt.Sprintf("sites a/p%d=53", hearings), fmt.Sprintf("sit h%d place=p%d", hearings+1, hearings))
		}
		s.judge.OnDuties(s.now(), s.hallClock(), s.duties)
		work := s.judge.Ready()
		for _, c := range work.Calls {
			ends, err := p(s.clock)
			ends = max(ends.Round(step), s.clock+step)
			due[ends] = append(due[ends], outcome{c, err})
		}
		s.duties, st.health, work.Calls = nil, append(st.health, work.Records.Health...), nil
		s.take(work)
		s.deliver()
		for _, o := range due[s.clock] {
			reply, _ := s.think(o.call)
			s.judge.OnAnswered(s.now(), o.call, reply, o.err)
			if s.clock > long/2 && o.err == nil {
				st.replies++
			} else if s.clock > long/2 {
				st.failures++
			}
		}
	}
	if strings.Contains(s.out.String(), record.NoModel.String()) {
		t.Error("it says that the model could not be reached")
	}
	return st
}

// limited refuses a call if so many are under way, or have begun in the last minute. A call takes 10 to 20 s.
func limited(atOnce, perMinute int) provider {
	var began, ends []time.Duration
	random := rand.New(rand.NewPCG(1, 2))
	return func(now time.Duration) (time.Duration, error) {
		began = slices.DeleteFunc(began, func(at time.Duration) bool { return now-at >= time.Minute })
		ends = slices.DeleteFunc(ends, func(at time.Duration) bool { return at <= now })
		if len(ends) >= atOnce || len(began) >= perMinute {
			return now, judge.ErrBusy
		}
		began, ends = append(began, now), append(ends, now+10*time.Second+time.Duration(random.IntN(100))*step)
		return ends[len(ends)-1], nil
	}
}

func TestAJudgeLearnsItsProvidersLimitFromRefusals(t *testing.T) {
	for _, c := range []struct{ atOnce, perMinute, slots int }{{1, 1000, 1}, {20, 1000, 20}, {1000, 200, 50}} {
		st := overwork(t, limited(c.atOnce, c.perMinute), 10*time.Minute)
		if most := 5 * 4 * c.slots; st.replies < most*85/100 || st.failures > 5*120 || st.slots() < c.slots*3/4 || st.slots() > c.slots*3/2+1 {
			t.Errorf("%+v: in five minutes it got %d replies of %d, and %d refusals. It reports %d slots", c, st.replies, most, st.failures, st.slots())
		}
	}
}

func TestAJudgeTakesItsSlotsBackOnceRefusalsEnd(t *testing.T) {
	narrow, wide := limited(4, 1000), limited(1000, 1000)
	st := overwork(t, func(now time.Duration) (time.Duration, error) {
		if now < time.Minute {
			return narrow(now)
		}
		return wide(now)
	}, 5*time.Minute)
	if st.slots() != 128 {
		t.Errorf("it reports %d slots", st.slots())
	}
}

// The server takes calls in turn, at 20 s each, and drops one whose client has given up after two minutes.
func TestAJudgeDoesNotSwampAServerWithOneSlot(t *testing.T) {
	const each, timeout = 20 * time.Second, 2 * time.Minute
	var free time.Duration
	st := overwork(t, func(now time.Duration) (time.Duration, error) {
		if free = min(max(free, now)+each, now+timeout); free == now+timeout {
			return free, judge.ErrSlow
		}
		return free, nil
	}, 20*time.Minute)
	if st.replies < 25 || st.failures > 5 {
		t.Errorf("in ten minutes it got %d replies of 30, and %d calls timed out", st.replies, st.failures)
	}
}

func TestAModelThatOnlyTimesOutIsSaidToBeSlow(t *testing.T) {
	st := overwork(t, func(now time.Duration) (time.Duration, error) { return now + 30*time.Second, judge.ErrSlow }, 4*time.Minute)
	if said := st.health[len(st.health)-1].Trouble; said != record.Slow || st.failures > 30 {
		t.Errorf("it says %q, after %d calls in two minutes", said, st.failures)
	}
}

// refusing lets time pass while the provider refuses the calls that a function picks. It returns the slots that were last reported.
func refusing(s *stage, long time.Duration, refuses func(*judge.Call) bool) (slots int) {
	for end := s.clock + long; s.clock < end; s.clock += step {
		s.judge.OnDuties(s.now(), s.hallClock(), s.duties)
		work := s.judge.Ready()
		work.Calls = slices.DeleteFunc(work.Calls, func(c *judge.Call) bool {
			isRefused := refuses(c)
			if isRefused {
				s.judge.OnAnswered(s.now(), c, judge.Reply{}, judge.ErrBusy)
			}
			return isRefused
		})
		for _, h := range work.Records.Health {
			slots = int(h.Slots)
		}
		s.duties = nil
		s.take(work)
		s.deliver()
	}
	return slots
}

// Azure answers 429, with no figures, to a page that has more tokens than the account may send in a minute.
func TestAPageThatIsAlwaysRefusedHoldsUpNoOther(t *testing.T) {
	s := newStage(edited("one"), 128)
	isTooLong := func(c *judge.Call) bool { return short(c.Page.URL) == "a" }
	s.play(t, "sites a=53", "sit h1")
	refusing(s, 10*time.Second, isTooLong)
	for n := range 20 {
		s.play(t, fmt.Sprintf("sites a/p%d=53", n), fmt.Sprintf("sit h%d place=p%d", n+2, n))
	}
	if refusing(s, 20*time.Second, isTooLong); len(s.votes) != 20 {
		t.Errorf("it voted on %d of 20 other hearings", len(s.votes))
	}
}

func TestAnIdleJudgeTakesItsSlotsBackAndSaysSo(t *testing.T) {
	s := newStage(edited("one"), 128)
	s.play(t, "sites a=53", "sit h1")
	during := refusing(s, time.Second, func(*judge.Call) bool { return true })
	if after := refusing(s, 11*time.Minute, func(*judge.Call) bool { return false }); during != 1 || after != 128 {
		t.Errorf("it reports %d slots, and then %d", during, after)
	}
}

func TestAnAppealIsNotReadAheadByAModelThatIsTooSlowToGainByIt(t *testing.T) {
	for latency, want := range map[time.Duration]int{time.Second: 1, 15 * time.Second: 0} {
		s := newStage(edited("one"), 16)
		s.play(t, "sites a=53", "sit h1")
		s.judge.OnDuties(s.now(), s.hallClock(), s.duties)
		s.judge.OnFetched(s.now(), s.judge.Ready().Fetches[0], new(pageOf("a", "53")))
		calls := s.judge.Ready().Calls
		s.clock += latency
		for _, c := range calls {
			reply, err := s.think(c)
			s.judge.OnAnswered(s.now(), c, reply, err)
		}
		s.play(t, "sit h0 appeal")
		s.judge.OnForeseen(s.now(), s.duties[1:])
		if got := len(s.judge.Ready().Fetches); got != want {
			t.Errorf("with replies of %v, it fetches %d pages ahead", latency, got)
		}
	}
}

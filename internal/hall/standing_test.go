package hall_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

func TestThePersistentlyWrongOrSilentAreBenchedAndReturn(t *testing.T) {
	t.Parallel()
	const wrong, silent = 7, 8
	c := crowdOf(t, "ladder", 20)
	c.mind = func(d hall.Duty) choice {
		switch d.To {
		case wrong:
			return reads(d, 30)
		case silent:
			return choice{}
		}
		return reads(d, 12)
	}
	c.claim("kessa", 80, 3)
	if bench := c.hall.Bench; bench.Len() != 2 || !bench.Has(wrong) || !bench.Has(silent) {
		t.Fatalf("after 40 s the bench is %08b", bench)
	}

	c.mind = func(d hall.Duty) choice { return reads(d, 12) }
	c.claim("kessa", 1, 20)
	for _, q := range c.questions[len(c.questions)-20:] {
		if drawn := append(seatsOf(q.Rounds[0].Ballots[0])[:5], q.Rounds[0].Leader); slices.Contains(drawn, wrong) || slices.Contains(drawn, silent) {
			t.Errorf("the benched were drawn first: %v", drawn)
		}
	}
	c.claim("kessa", 200, 3)
	if s := c.hall.Standings(); c.hall.Bench.Len() > 0 || s[wrong].Agreed == 0 || s[silent].Agreed == 0 {
		t.Errorf("having mended their ways, they stand at %+v and %+v", s[wrong], s[silent])
	}
}

func TestOneMisreadingCountsOnce(t *testing.T) {
	t.Parallel()
	c := crowdOf(t, "ladder", 20)
	c.mind = func(d hall.Duty) choice {
		if d.To == 7 {
			return reads(d, 30)
		}
		return reads(d, 12)
	}
	for i := range 120 {
		c.ask(fmt.Sprint("q", i), "kessa", "{}") // all about one closure
		c.step()
	}
	if s := c.hall.Standings()[7]; s.Lost != 1 || s.Benched {
		t.Errorf("it stands at %+v", s)
	}
}

// A quarter of the validators share a model that, all together, reads one
// question in five differently from the rest. A quiet network is the harder
// case, since each review has little to go on.
func TestAnUnusualModelFamilyIsNotDrivenOut(t *testing.T) {
	t.Parallel()
	cfg := configFor(t, "ladder", 40)
	for v := range 10 {
		cfg.Members[v].Family = "unusual"
	}
	c := newCrowd(newStage(t, cfg))
	c.mind = func(d hall.Duty) choice {
		if d.To < 10 && d.Question[0]%5 == 0 {
			return reads(d, 30)
		}
		return reads(d, 12)
	}
	for range 1200 {
		if c.claim("kessa", 1, 1); c.hall.Bench.Len() > 0 {
			t.Fatalf("after %v the bench is %08b", c.hall.Now().Clock, c.hall.Bench)
		}
	}
	if led := c.count(func(q *hall.Question) bool { return q.Rounds[0].Leader < 10 }); 10*led < len(c.questions) {
		t.Errorf("a quarter of the validators led %d of %d questions", led, len(c.questions))
	}
}

// With two operators or families of equal size, one ballot in thirty-two would
// be left to one of them alone.
func TestAgreementSpansOperatorsAndFamilies(t *testing.T) {
	t.Parallel()
	for name, member := range map[string]func(group string) hall.Member{
		"operators": func(group string) hall.Member { return hall.Member{Operator: group} },
		"families":  func(group string) hall.Member { return hall.Member{Family: group} },
	} {
		t.Run(name, func(t *testing.T) {
			cfg := configFor(t, "ladder", 100)
			for v := range cfg.Members {
				cfg.Members[v] = member(fmt.Sprint(v % 2))
			}
			c := newCrowd(newStage(t, cfg))
			c.mind = func(d hall.Duty) choice { return reads(d, 12) }
			c.claim("kessa", 1, 300)
			c.finish()
			climbed := 0
			for _, q := range c.questions {
				r := q.Rounds[0]
				b := r.Ballots[0]
				other := slices.IndexFunc(seatsOf(b), func(v record.Validator) bool { return v%2 != r.Leader%2 })
				if b.Verdict != ballot.Passed || other < 0 || other >= b.Rung || other < 5 && b.Rung != 5 {
					t.Errorf("leader %d and seats %v: %v at %d", r.Leader, seatsOf(b), b.Verdict, b.Rung)
				}
				if b.Rung > 5 {
					climbed++
				}
			}
			if climbed == 0 {
				t.Error("no committee was all of one kind, so nothing was tested")
			}
		})
	}
}

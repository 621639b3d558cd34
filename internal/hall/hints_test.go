package hall_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Seats read at different speeds, so the first commitments come well before the count.
func TestHintsBringAnAnswerSoonerAndChangeNothingElse(t *testing.T) {
	t.Parallel()
	for policy, answer := range map[string]string{"over-48": `{"hours": 53}`, "worded": `{"hours": 31, "cause": "gale"}`} {
		heard := func(hints bool) *certificate.Question {
			c := newCrowd(t, 100)
			c.hints, c.alone = hints, false
			c.agreeOn(answer)
			c.slowDown(func(v record.Validator) time.Duration { return time.Duration(v%3) * blockTime })
			return c.end(c.ask(policy, "i"))
		}
		with, without := heard(true), heard(false)
		if with.Accepted.Clock >= without.Accepted.Clock || tellOf(with) != tellOf(without) {
			t.Errorf("%s: with hints it is %s from %v, and without %s from %v", policy, tellOf(with), with.Accepted.Clock, tellOf(without), without.Accepted.Clock)
		}
	}
}

func TestAFalseHintPaysNothingAndBenchesItsSeat(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 40)
	c.hints = true
	c.divide(conduct{answer: `{"hours": 31}`, boasts: true}, reads(31))
	c.claim(1, 60)
	c.expectPaid(0)
	benched := c.benched()
	if len(benched) != 13 || slices.ContainsFunc(benched, func(v int) bool { return !c.lies(record.Validator(v)) }) {
		t.Errorf("the benched are %v", benched)
	}
}

// Some leaders give a false text, and some a true one with a vote that is outvoted.
func TestALeadersEarlyTextIsShownOnlyIfItPassesAndTheLeaderAgrees(t *testing.T) {
	t.Parallel()
	for _, lie := range []string{`{"hours": 31, "cause": "sabotage"}`, `{"hours": 12, "cause": "Gale"}`} {
		c := newCrowd(t, 100, noBench)
		c.hints = true
		c.divideAt(15, conduct{answer: lie}, conduct{answer: `{"hours": 31, "cause": "gale"}`})
		for i := range 60 {
			c.ask("worded", fmt.Sprint("i", i))
		}
		c.finish()
		ledByLiars := c.count(func(q *certificate.Question) bool { return q.Outcome().Hearing.Seats[0].Validator < 15 })
		right := c.count(func(q *certificate.Question) bool {
			return bytes.Equal(q.Outcome().Answer, []byte(`{"cause":"gale","hours":31}`))
		})
		c.run(10 * time.Second)
		if ledByLiars == 0 || right != 60 || len(c.hall.Hearings()) > 0 {
			t.Errorf("against %s, which led %d, %d of 60 answers are right, and %d hearings are left", lie, ledByLiars, right, len(c.hall.Hearings()))
		}
	}
}

func TestAQuietFirstCallReadsLeanOnlyWhereModelsAreQuick(t *testing.T) {
	t.Parallel()
	for reading, wantLean := range map[time.Duration]bool{0: true, 4 * time.Second: false} {
		c := newCrowd(t, 40)
		c.slowDown(func(record.Validator) time.Duration { return reading })
		var isLean bool
		c.mind = func(d kernel.Duty) conduct {
			if d.Kind == kernel.Sit && d.Leads {
				isLean = d.Spare
			}
			return reads(12)
		}
		for range 8 { // One at a time, so that the contract stays quiet.
			c.end(c.accept())
		}
		if isLean != wantLean {
			t.Errorf("with readings that take %v longer, it is %t that the first seat reads lean", reading, isLean)
		}
	}
}

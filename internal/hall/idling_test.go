package hall_test

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

func (c *crowd) idlers() (n int) {
	for _, s := range c.hall.Standings() {
		if s.Idling.Idle {
			n++
		}
	}
	return n
}

// A third keep up with the log and do nothing else, from the very first block.
func TestIdlersAreFoundBeforeAnyDeadline(t *testing.T) {
	t.Parallel()
	c := crowdOf(t, "ladder", 40)
	c.mind = func(d hall.Duty) choice {
		if c.lies(d.To) {
			return choice{}
		}
		return reads(d, 60)
	}
	c.claim("kessa", 12, 40)
	for v, s := range c.hall.Standings() {
		if s.Idling.Idle != c.lies(record.Validator(v)) {
			t.Errorf("after %v, validator %d stands at %+v", c.hall.Now().Clock, v, s.Idling)
		}
	}
	c.claim("kessa", 240, 4)
	if benched := c.hall.Bench.Len(); benched < 10 {
		t.Errorf("only %d of 13 went on to the bench", benched)
	}
	c.finish()
	c.expectPaid(len(c.questions))
}

func TestAnIdlerThatGoesBackToWorkIsCleared(t *testing.T) {
	t.Parallel()
	c := crowdOf(t, "ladder", 40)
	c.mind = func(d hall.Duty) choice {
		if d.To == 7 {
			return choice{}
		}
		return reads(d, 12)
	}
	for range 20 {
		if c.claim("kessa", 1, 40); c.idlers() > 0 {
			break
		}
	}
	if c.idlers() != 1 {
		t.Fatal("it was never found")
	}
	c.mind = func(d hall.Duty) choice { return reads(d, 12) }
	if c.claim("kessa", 20, 40); c.idlers() > 0 || c.hall.Bench.Len() > 0 {
		t.Errorf("it stands at %+v", c.hall.Standings()[7])
	}
}

func TestNobodyIdlesWhoSaysWhyOrWhenNoneWork(t *testing.T) {
	t.Parallel()
	for name, others := range map[string]func(hall.Duty) choice{
		"a third have no model": func(d hall.Duty) choice { return reads(d, 12) },
		"all are slow":          func(hall.Duty) choice { return choice{answer: hours(12)} },
	} {
		c := crowdOf(t, "ladder", 40)
		c.mind = func(d hall.Duty) choice {
			if c.lies(d.To) {
				return choice{unable: record.NoModel}
			}
			return others(d)
		}
		for range 30 {
			if c.claim("kessa", 1, 20); c.idlers() > 0 {
				t.Fatalf("%s: %d idle after %v", name, c.idlers(), c.hall.Now().Clock)
			}
		}
	}
}

// Only a few idlers are on trial at a time. A liar that is let back can put off
// its verdict for ever, by trailing a little, so that it is drawn last.
func TestAttackKeepingAnIdlerFromItsTrial(t *testing.T) {
	t.Parallel()
	const liar, unlucky = 3, 7
	c := crowdOf(t, "ladder", 40)
	stalled := false
	c.mind = func(d hall.Duty) choice {
		if d.To == liar || d.To == unlucky && stalled {
			return choice{}
		}
		return reads(d, 12)
	}
	run := func(blocks int) (idle bool) {
		for range blocks {
			if s := c.hall.Standings()[liar].Idling; s.Idle && !s.Rests {
				c.stopped[liar] = true
				c.send(record.Batch{From: liar, Height: c.hall.Now().Height - 3})
			}
			c.claim("kessa", 1, 40)
		}
		return c.hall.Standings()[unlucky].Idling.Idle
	}
	run(30)
	if stalled = true; !run(12) {
		t.Fatal("a validator that stalled was never found")
	}
	if stalled = false; run(60) {
		t.Errorf("half a minute after it recovered, it stands at %+v", c.hall.Standings()[unlucky])
	}
}

package hall_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A quarter of a sure count's seats stop before they reveal.
func TestADearCallWaitsForStalledSeatsButNotForLong(t *testing.T) {
	t.Parallel()
	for stall, isReplaced := range map[time.Duration]bool{4 * time.Second: false, 20 * time.Second: true} {
		c := newCrowd(t, 400)
		c.alone = false
		var stalled []record.Validator
		sat, isOver := 0, false
		c.mind = func(d kernel.Duty) conduct {
			if d.Hearing > 1 {
				return reads(12)
			}
			seat := slices.Index(d.Roster.Order(d.Draw, 24), d.To)
			if d.Kind == kernel.Reveal && seat > 5 && seat%3 == 0 && !isOver {
				c.down[d.To], stalled = true, append(stalled, d.To)
			}
			if d.Kind == kernel.Sit && stalled == nil {
				sat++
			}
			return reads(53)
		}
		id := c.ask("over-48", "gale")
		c.claim(int((4*time.Second+stall)/blockTime), 1) // Their seals show who has stopped.
		wasDecided := c.ended[id] != nil
		isOver = true
		for _, v := range stalled {
			c.behave(v, reads(53))
		}
		q := c.end(id)
		if seats := len(q.Outcome().Hearing.Seats); len(stalled) < 5 || seats > sat != isReplaced || wasDecided != isReplaced {
			t.Errorf("%d of %d seats stalled for %v. The hearing had %d in the end, and did without them: %t", len(stalled), sat, stall, seats, wasDecided)
		}
	}
}

// askSteadily asks so many questions in each block, for a time.
func (c *crowd) askSteadily(each int, d time.Duration) {
	for range d / blockTime {
		for i := range each {
			c.ask("over-48", fmt.Sprint("i", c.hall.Now().Height, "-", i))
		}
		c.block()
	}
}

func TestAValidatorIsLateOrAbsentByHowFarBehindItIs(t *testing.T) {
	t.Parallel()
	for lag, absent := range map[time.Duration]bool{3 * time.Second: false, 6 * time.Second: true} {
		c := newCrowd(t, 10)
		c.alone = false
		c.allAnswer(`{"hours": 12}`)
		catchUp := c.lagBehind(lag, func(v record.Validator) bool { return v == 1 })
		c.askSteadily(1, 20*time.Second)
		if v := c.hall.Validators()[1]; !v.Late || v.Absent != absent {
			t.Errorf("%v behind, it is late: %v, and absent: %v", lag, v.Late, v.Absent)
		}
		id := c.ask("over-48", "gale")
		if q := c.end(id); !q.Rounds[0].Hearing.Draw.Last.Has(1) {
			t.Errorf("%v behind, it is not drawn last", lag)
		}
		catchUp()
		c.askSteadily(1, 2*time.Second)
		if v := c.hall.Validators()[1]; v.Late || v.Away {
			t.Errorf("it was %v behind and has caught up, but is not back", lag)
		}
	}
}

// In a network of five it has a seat in every hearing, however it is drawn, and misses them all.
func TestALateValidatorIsNotBenched(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 5)
	c.allAnswer(`{"hours": 12}`)
	c.lagBehind(3*time.Second, func(v record.Validator) bool { return v == 1 })
	c.conduct[1].answer = "silent"
	if c.askSteadily(8, time.Minute); len(c.benched()) > 0 {
		t.Errorf("%v are benched", c.benched())
	}
}

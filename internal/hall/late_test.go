package hall_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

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

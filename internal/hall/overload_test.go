package hall_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// shutBy stops so many of thirty validators, and keeps asking until the hall shuts.
func shutBy(t *testing.T, stopped record.Validator) (_ *crowd, shut bool) {
	c := crowdOf(t, "ladder", 30)
	c.mind = func(d hall.Duty) choice {
		if c.stopped[d.To] {
			return choice{}
		}
		return reads(d, 12)
	}
	for v := range stopped {
		c.stopped[29-v] = true
	}
	for i := 0; i < 60 && !c.hall.Shut(); i++ {
		c.ask(fmt.Sprint("q", i), "kessa", "{}")
		c.step()
	}
	return c, c.hall.Shut()
}

func TestTwoFifthsCannotShutTheHall(t *testing.T) {
	t.Parallel()
	if _, shut := shutBy(t, 12); shut {
		t.Error("it is shut")
	}
}

func TestStragglersShutTheHallUntilTheyCatchUp(t *testing.T) {
	t.Parallel()
	c, shut := shutBy(t, 13)
	clear(c.stopped)
	if c.step(); !shut || c.hall.Shut() {
		t.Errorf("shut while they were behind: %v, and afterwards: %v", shut, c.hall.Shut())
	}
}

// A shut hall soon has nothing to seal, and then nobody need be heard from.
func TestAQuietHallDoesNotStayShut(t *testing.T) {
	t.Parallel()
	c, shut := shutBy(t, 13)
	c.finish()
	if c.advance(5 * time.Second); !shut || c.hall.Shut() {
		t.Errorf("shut while busy: %v, and when quiet: %v", shut, c.hall.Shut())
	}
}

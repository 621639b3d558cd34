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

// After a quiet spell, those whose shares come a block late were last heard long ago.
func TestLateSharesDoNotShutAQuietHall(t *testing.T) {
	t.Parallel()
	c := crowdOf(t, "ladder", 16)
	c.quiet, c.mind = true, func(d hall.Duty) choice { return reads(d, 12) }
	var late []record.Verified
	c.tamper = func(b *hall.Block) {
		batches := b.Batches
		b.Batches, late = late, nil
		for _, batch := range batches {
			if batch.From >= 9 {
				late = append(late, batch)
			} else {
				b.Batches = append(b.Batches, batch)
			}
		}
	}
	for i := range 20 {
		c.ask(fmt.Sprint("q", i), "kessa", "{}")
		for range 40 {
			if c.step(); c.hall.Shut() {
				t.Fatalf("it shut at question %d", i)
			}
		}
	}
}

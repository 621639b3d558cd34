package hall

import (
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/known"
)

// Every third proposer dates its block as far ahead as it may, and the others can only add a millisecond to that.
func TestProposersSetTheDateButCannotHurryTheClock(t *testing.T) {
	const pace, blocks = 200 * time.Millisecond, 300
	c, began := clock{Tick: firstTick, Beat: firstTick}, time.Unix(1e9, 0)
	stamp := began
	for height := range uint64(blocks) {
		now := began.Add(time.Duration(height) * pace)
		if stamp = stamp.Add(time.Millisecond); height%3 == 0 {
			stamp = now.Add(2 * time.Second)
		}
		if at := c.tick(Block{Height: height + 1, Time: stamp, Lag: stamp.Sub(now)}); at.Unix != stamp.UnixMilli() {
			t.Fatalf("a block of %v is dated %d", stamp, at.Unix)
		}
	}
	if c.Now.Clock > blocks*pace {
		t.Errorf("in %v, the clock has run for %v", blocks*pace, c.Now.Clock)
	}
}

// One proposer in eight dates its block 1.8 s late. The dates then stand almost still until the voters' clocks have caught up.
func TestLateDatesDoNotSlowTheClock(t *testing.T) {
	known.Bug(t, "MISDATE1", "the clock has run for only")
	const pace, blocks = 300 * time.Millisecond, 400
	c, began := clock{Tick: firstTick, Beat: firstTick}, time.Unix(1e9, 0)
	var stamp time.Time
	for height := range uint64(blocks) {
		now := began.Add(time.Duration(height) * pace)
		if stamp = stamp.Add(2 * time.Millisecond); height%8 == 7 {
			stamp = now.Add(1800 * time.Millisecond)
		} else if stamp.Before(now) {
			stamp = now
		}
		c.tick(Block{Height: height + 1, Time: stamp, Lag: stamp.Sub(now)})
	}
	if c.Now.Clock < blocks*pace*95/100 {
		t.Errorf("in %v, the clock has run for only %v", blocks*pace, c.Now.Clock)
	}
}

// The median is that of the votes on the block before, so it shows each gap one block late.
func TestTheClockKeepsUpWithTheDatesAndNeverOutrunsThem(t *testing.T) {
	c, now := clock{Tick: firstTick, Beat: firstTick}, time.Unix(1e9, 0)
	var running time.Duration
	for height := range uint64(300) {
		gap, was := []time.Duration{100, 1100, 100, 300}[height%4]*time.Millisecond, c.Now
		if running += gap; height == 150 {
			gap = time.Hour
		}
		now = now.Add(gap)
		at := c.tick(Block{Height: height + 1, Time: now, Lag: gap})
		if passed := at.Clock - was.Clock; passed > gap {
			t.Fatalf("block %d came after %v, and moved the clock by %v", at.Height, gap, passed)
		}
	}
	if (c.Now.Clock - running).Abs() > 2*leastHalt {
		t.Errorf("the log ran for %v, and the clock for %v", running, c.Now.Clock)
	}
}

// One validator lies, and one clock is ahead. Once a second the liar dates its block 2 s ahead, and gives it
// a last commit whose median is ahead too. The blocks between add the least that they may to both.
func TestALiarAndOneWrongClockCannotRaceTheClock(t *testing.T) {
	const pace, blocks = 100 * time.Millisecond, 600
	const leastStep = 2 * time.Millisecond // of the log's dates, unless most validators find them far ahead
	c, began := clock{Tick: firstTick, Beat: firstTick}, time.Unix(1e9, 0)
	var stamp, median time.Time
	for height := range uint64(blocks) {
		now := began.Add(time.Duration(height) * pace)
		if stamp, median = stamp.Add(leastStep), median.Add(time.Millisecond); height%10 == 0 {
			stamp, median = now.Add(2*time.Second), now.Add(10*time.Second)
		}
		c.tick(Block{Height: height + 1, Time: stamp, Lag: stamp.Sub(median)})
	}
	if c.Now.Clock > blocks*pace || c.Now.Clock < blocks*pace/2 {
		t.Errorf("in %v, the clock has run for %v", blocks*pace, c.Now.Clock)
	}
}

func TestTheClockStandsStillWhileTheNetworkIsClosedOrMakesNoSeals(t *testing.T) {
	const pace, day = 100 * time.Millisecond, 24 * time.Hour
	for _, c := range []clock{{Stopped: true}, {Unsealed: []certificate.Moment{{Height: 1}}}} {
		var stoodAt time.Duration
		for height := range uint64(day / pace) {
			c.tick(Block{Height: height + 1, Time: time.Unix(1e9, 0).Add(time.Duration(height) * pace)})
			if height == 100 {
				stoodAt = c.Now.Clock
			}
		}
		if moved := c.Now.Clock - stoodAt; moved <= 0 || moved > time.Millisecond {
			t.Errorf("in a day it has moved by %v; closed: %t", moved, c.Stopped)
		}
	}
}

// The log was idle when its date leapt. It then makes ten blocks a second, of which one creeps.
func TestWhileDatesCreepTheClockKeepsToTheLogsWord(t *testing.T) {
	c, stamp, median := clock{Tick: firstTick, Beat: firstTick}, time.Unix(1e9, 0), time.Unix(1e9, 0)
	tick := func(dated, voted time.Duration) {
		stamp, median = stamp.Add(dated), median.Add(voted)
		c.tick(Block{Height: c.Now.Height + 1, Time: stamp, Lag: stamp.Sub(median)})
	}
	for _, pace := range []time.Duration{100 * time.Millisecond, 1100 * time.Millisecond} {
		for range 100 {
			tick(pace, pace)
		}
		tick(time.Hour, time.Hour)
		began := c.Now.Clock
		for block := range 600 {
			tick(time.Duration(1+min(block%10, 1))*time.Millisecond, time.Millisecond)
		}
		if ran := c.Now.Clock - began; ran > time.Minute || ran < 45*time.Second {
			t.Errorf("after blocks of %v, the clock has run for %v in a minute", pace, ran)
		}
	}
}

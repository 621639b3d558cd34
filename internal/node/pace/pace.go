// Package pace measures how many seats this machine can apply a second, which a validator states on the log.
//
// A drill shows what one free core can do, even on an idle network. Only load can show how much of a core is free, and it can only lower that.
package pace

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// A real seat is so many times dearer than a drill's. Its votes differ, and its hearing is in no cache.
	dearerBy = 3
	// A busy machine can only lengthen a drill, so the best of the last few counts.
	remembered = 8
	// The pauses between drills double, so a statement that was made during a crowded start is soon put right.
	tick, longestPause = time.Second, time.Minute
	// leastChange is the smallest that is worth a record on the log.
	leastChange = 0.04
)

// A Meter is safe for concurrent use. The zero value has yet to measure.
type Meter struct {
	seats       atomic.Uint32
	votes, busy atomic.Int64 // since the last tick
}

// Seats returns how many the machine can apply a second, or 0 before the first drill.
func (m *Meter) Seats() uint32 { return m.seats.Load() }

// Note says how long the hall took over a block with so many commitments and reveals.
func (m *Meter) Note(votes int, took time.Duration) {
	m.votes.Add(int64(votes))
	m.busy.Add(int64(took))
}

// Run measures until ctx ends.
func (m *Meter) Run(ctx context.Context) {
	var e Estimate
	last, due, pause := time.Now(), time.Now(), tick
	for {
		if !time.Now().Before(due) {
			e.Drilled(newDrill().run() / dearerBy)
			due, pause = time.Now().Add(pause), min(2*pause, longestPause)
		}
		now := time.Now()
		e.Observe(float64(m.votes.Swap(0))/2, time.Duration(m.busy.Swap(0)), now.Sub(last))
		last = now
		if pace := e.Pace(); math.Abs(pace-float64(m.Seats())) > leastChange*pace {
			m.seats.Store(uint32(min(pace, math.MaxUint32)))
		}
		select {
		case <-time.After(tick):
		case <-ctx.Done():
			return
		}
	}
}

// An Estimate is the lesser of what the drills and the load have shown.
type Estimate struct {
	drills [remembered]float64
	next   int

	seats, busy, elapsed float64 // fading sums; the last two in seconds
	loaded               float64 // the pace under load, or 0 if that shows nothing
}

const (
	fading = 0.7 // of those sums, in each tick
	// In a hall that is less busy, most of a block's time is not its seats'. Nor is it if they are very few, as while policies are loaded.
	leastBusy, fewestSeats = 0.4, 1.0 / 16
	// generosity keeps the middle validator's hall busy for about two thirds of the time, at the usual share of a half.
	// A drill needs the wider margin for what it leaves out.
	generosity = 1.3
	recovery   = 1.25 // in each tick of leisure
)

// Drilled takes the pace that a drill showed.
func (e *Estimate) Drilled(pace float64) {
	e.drills[e.next], e.next = pace, (e.next+1)%remembered
}

// Observe takes one tick's load.
func (e *Estimate) Observe(seats float64, busy, elapsed time.Duration) {
	e.seats, e.busy, e.elapsed = fading*e.seats+seats, fading*e.busy+busy.Seconds(), fading*e.elapsed+elapsed.Seconds()
	best := slices.Max(e.drills[:])
	switch isBusy := e.busy > leastBusy*e.elapsed; {
	case isBusy && e.seats > fewestSeats*best*e.elapsed:
		e.loaded = generosity * e.seats / e.busy
	case isBusy: // That is no sign of recovery either.
	case e.loaded < best:
		e.loaded *= recovery
	default:
		e.loaded = 0
	}
}

// Pace returns the seats a second to state.
func (e *Estimate) Pace() float64 {
	best := slices.Max(e.drills[:])
	if e.loaded == 0 {
		return best
	}
	return min(best, e.loaded)
}

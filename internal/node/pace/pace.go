// Package pace measures how many seats this machine can apply a second, which a validator states on the log.
//
// It times a drill, and not the log's own blocks. Those say nothing while the network is idle, they slow
// down with the very load that the statement is to bound, and any application can make them costly.
package pace

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// A real seat is so many times dearer than a drill's. Its votes differ, its hearing is in no cache, and its result is stored.
	dearerBy = 3
	// A busy machine can only lengthen a drill, so the best of the last few counts.
	remembered = 8
	// The pauses between drills double, so a statement that was made during a crowded start is soon put right.
	firstPause, longestPause = 250 * time.Millisecond, time.Minute
)

// A Meter is safe for concurrent use. The zero value has yet to measure.
type Meter struct{ seats atomic.Uint32 }

// Seats returns how many the machine can apply a second, or 0 before the first drill.
func (m *Meter) Seats() uint32 { return m.seats.Load() }

// Run measures until ctx ends.
func (m *Meter) Run(ctx context.Context) {
	var recent [remembered]uint32
	for i, pause := 0, firstPause; ; i, pause = i+1, min(2*pause, longestPause) {
		recent[i%remembered] = uint32(min(newDrill().run()/dearerBy, math.MaxUint32))
		m.seats.Store(slices.Max(recent[:]))
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
	}
}

package steering

import (
	"slices"
	"time"
)

// These are assumed until the log shows otherwise.
const (
	firstStep    = time.Second
	firstReading = 3 * time.Second
)

// A gauge follows the median of a delay. Deadlines follow it, so they suit a laptop
// and a world-wide network alike. A third of liars cannot move a median far.
type gauge struct {
	Usual   Clock
	Seen    int     // samples so far, up to gaugeMemory
	samples []Clock // from the block being applied
}

const (
	gaugeMemory    = 64
	mostFromABlock = 8
	longestDelay   = 10 * time.Minute
)

func (g *gauge) observe(delay Clock) { g.samples = append(g.samples, max(delay, 0)) }

// settle moves the gauge toward this block's median, further if the block had more samples.
func (g *gauge) settle() {
	if len(g.samples) == 0 {
		return
	}
	slices.Sort(g.samples)
	median, weight := min(g.samples[len(g.samples)/2], 4*g.Usual+time.Second, longestDelay), min(len(g.samples), mostFromABlock)
	g.Seen = min(g.Seen+weight, gaugeMemory)
	g.Usual += (median - g.Usual) * Clock(weight) / Clock(min(g.Seen+mostFromABlock, gaugeMemory))
	g.samples = g.samples[:0]
}

// certain is the scale of chances.
const certain = 10_000

// A share is how often something has lately happened: over the last few blocks
// in a busy network, and over the last few hundred chances in a quiet one.
type share struct{ Happened, Chances int }

const (
	shareUnit   = 64 // what one chance counts for, so that fading loses little to rounding
	shareMemory = 512 * shareUnit
)

func (s share) chance() int { return certain * s.Happened / max(s.Chances, shareMemory) }

func (s *share) note(happened bool) {
	s.Chances += shareUnit
	if happened {
		s.Happened += shareUnit
	}
}

func (s *share) fade() {
	if s.Chances > shareMemory {
		s.Happened, s.Chances = s.Happened*7/8, s.Chances*7/8
	}
}

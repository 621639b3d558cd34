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
	Recent  []Clock // the latest samples, oldest first
	Sampled Clock   // when the last was taken
	samples []Clock // from the block being applied
}

const (
	gaugeMemory    = 64
	mostFromABlock = 8
	longestDelay   = 10 * time.Minute
)

func newGauge(guess Clock) *gauge {
	return &gauge{Usual: guess, Recent: slices.Repeat([]Clock{guess}, mostFromABlock)}
}

func (g *gauge) isGuess() bool { return len(g.Recent) <= 2*mostFromABlock }

func (g *gauge) observe(delay Clock) { g.samples = append(g.samples, min(max(delay, 0), longestDelay)) }

// settle keeps an even spread of this block's samples. The median is taken across blocks,
// since on a quiet network the late have whole blocks to themselves.
func (g *gauge) settle(now Clock) {
	if len(g.samples) == 0 {
		return
	}
	g.Sampled = now
	slices.Sort(g.samples)
	kept := min(len(g.samples), mostFromABlock)
	g.Recent = slices.Clone(g.Recent[max(len(g.Recent)+kept-gaugeMemory, 0):]) // a snapshot may hold the old one
	for i := range kept {
		g.Recent = append(g.Recent, g.samples[(2*i+1)*len(g.samples)/(2*kept)])
	}
	g.Usual, g.samples = slices.Sorted(slices.Values(g.Recent))[len(g.Recent)/2], g.samples[:0]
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
	s.Happened += shareUnit * oneIf(happened)
}

func (s *share) fade() {
	if s.Chances > shareMemory {
		s.Happened, s.Chances = s.Happened*7/8, s.Chances*7/8
	}
}

package sim

import (
	"math"
	"time"
)

// A host gives a share of its machine's time to other guests. These figures fit a run of 400
// real validators, whose hosts took 6% of the middle machine, and over 21% of a tenth: see journal/the-tail-of-machines.md.
const (
	theftSpread = 0.95 // of the logarithm of that share, from one machine to another,
	theftDrift  = 0.4  // and on one machine, from one spell to the next
	theftSpell  = 5 * time.Second
	mostStolen  = 0.6
	// theftPower says how much longer a block then takes. It is more than the share alone would explain,
	// since the node's other work must still be done in the time that is left.
	theftPower = 3
)

// usualTheft returns the share of its time that a validator's host takes. The shares are evenly spaced
// quantiles, dealt out at random, so that a small network has the tail of a large one on every seed.
func (s *stage) usualTheft(v int) float64 {
	rank := s.roll.For("hosts").Stream().Perm(len(s.cast))[v]
	deviations := math.Sqrt2 * math.Erfinv((2*float64(rank)+1)/float64(len(s.cast))-1)
	return s.stolen * math.Exp(theftSpread*deviations)
}

// theft returns how many times longer a block takes now than on the middle machine, for what the host takes.
func (c *crowd) theft(now time.Duration) float64 {
	if c.stolen == 0 {
		return 1
	}
	luck := c.machine.For("host").Nth(c.self).Nth(int(max(now, 0) / theftSpell)).Stream()
	stolen := min(c.stolen*math.Exp(theftDrift*luck.NormFloat64()), mostStolen)
	return math.Pow((1-c.middleStolen)/(1-stolen), theftPower)
}

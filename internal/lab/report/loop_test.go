package report

import (
	"math"
	"testing"
)

func TestTheLoopsGainIsTheShareOfABlocksTimeThatItsBytesCause(t *testing.T) {
	const fixed, perByte = 0.13, 0.35e-6
	step := func(sent, seconds, bytes float64) Stretch {
		return Stretch{Sent: sent, Figures: map[string]Spread{"block_interval_seconds": {Of: 1, Median: seconds}, "block_bytes": {Of: 1, Median: bytes}}}
	}
	var steps []Stretch
	for _, rate := range []float64{0.5e6, 1e6, 1.9e6, 2e6, 2e6, 2e6, 2.1e6, 2.4e6, 2.5e6} {
		seconds := fixed / (1 - perByte*rate)
		steps = append(steps, step(2000, seconds, rate*seconds))
	}
	if gain := loopGain(steps[:fewestLoadedSteps-1]); gain != nil {
		t.Errorf("a few steps give a gain of %v", *gain)
	}
	stalled, drained := step(2000, 4, 1e6), step(0, 1, 1000)
	steps = append(steps, stalled, drained, drained, drained, drained)
	if gain := *loopGain(steps); math.Abs(gain-perByte*2e6) > 1e-9 {
		t.Errorf("the gain is %v, want %v", gain, perByte*2e6)
	}
	if interval := *whileLoaded(steps, "block_interval_seconds"); interval != steps[3].Figures["block_interval_seconds"].Median {
		t.Errorf("the usual interval is %v", interval)
	}
}

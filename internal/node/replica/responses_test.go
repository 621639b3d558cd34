package replica

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

func TestAProposerWaitsForMostResponsesAndASealsShares(t *testing.T) {
	const validators, height = 100, 7
	for name, c := range map[string]struct {
		keepingUp, responded record.Validator
		waits                bool
	}{
		"nobody has applied the block yet":   {100, 0, true},
		"they are coming":                    {100, 59, true},
		"the rest are slow":                  {100, 60, false},
		"a third are down, and no seal yet":  {67, 50, true},
		"a third are down, and it has one":   {67, 51, false},
		"too few keep up, and all have come": {40, 40, false},
	} {
		r := responses{offered: map[record.Validator]uint64{}, expected: map[record.Validator]bool{}}
		for v := range c.keepingUp {
			r.expected[v] = true
		}
		for v := range c.responded {
			r.offered[v] = height
		}
		if r.enough(height, 0, seal.Threshold(validators)) == c.waits {
			t.Errorf("%s: it waits: %t", name, !c.waits)
		}
	}
}

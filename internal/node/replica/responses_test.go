package replica

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

func TestAProposerWaitsForMostResponsesAndASealsShares(t *testing.T) {
	const validators, height = 100, 7
	for name, c := range map[string]struct {
		keepingUp, responded record.Validator
		want                 order.Turnout
	}{
		"nobody has applied the block yet":   {100, 0, order.TooFew},
		"they are coming":                    {100, 59, order.TooFew},
		"the rest are slow":                  {100, 60, order.Most},
		"one in ten is slow":                 {100, 90, order.NearlyAll},
		"a third are down, and no seal yet":  {67, 50, order.TooFew},
		"a third are down, and it has one":   {67, 51, order.Most},
		"too few keep up, and all have come": {40, 40, order.NearlyAll},
	} {
		r := responses{offered: map[record.Validator]uint64{}, expected: map[record.Validator]bool{}}
		for v := range c.keepingUp {
			r.expected[v] = true
		}
		for v := range c.responded {
			r.offered[v] = height
		}
		if got := r.turnout(height, 0, seal.Threshold(validators)); got != c.want {
			t.Errorf("%s: the turnout is %d", name, got)
		}
	}
}

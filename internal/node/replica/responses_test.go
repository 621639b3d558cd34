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
		r := responses{offered: map[record.Validator]uint64{}, expected: map[record.Validator]uint64{}}
		for v := range c.keepingUp {
			r.expected[v] = height
		}
		for v := range c.responded {
			r.offered[v] = height
		}
		if got := r.turnout(height, 0, seal.Threshold(validators)); got != c.want {
			t.Errorf("%s: the turnout is %d", name, got)
		}
	}
}

// A block whose proposer did not wait holds only the stragglers' responses to the block before the last.
func TestAProposerDoesNotWaitForTheStragglersAfterABlockThatHeldOnlyThem(t *testing.T) {
	const validators, stragglers = 100, 10
	r := responses{offered: map[record.Validator]uint64{}, expected: map[record.Validator]uint64{}}
	response := func(from record.Validator, height uint64) *record.Batch {
		return &record.Batch{From: from, Height: height, Records: record.Records{Shares: []record.Share{{Height: height}}}}
	}
	inspect := func(height, respondedTo uint64, first, end record.Validator) {
		b := &Block{}
		for b.Height = height; first < end; first++ {
			b.Batches = append(b.Batches, record.Verified{Batch: response(first, respondedTo)})
		}
		r.onBlock(b)
	}
	inspect(6, 5, stragglers, validators)
	inspect(7, 5, 0, stragglers)
	for v := record.Validator(stragglers); v < validators; v++ {
		r.onOffer(response(v, 7))
	}
	if got := r.turnout(7, validators-1, seal.Threshold(validators)); got != order.NearlyAll {
		t.Errorf("with all the others' responses, the turnout is %d", got)
	}

	for height := uint64(8); height < 8+keepingUp; height++ { // A third go down.
		inspect(height, height-1, 0, 67)
	}
	for v := range record.Validator(67) {
		r.onOffer(response(v, 7+keepingUp))
	}
	if got := r.turnout(7+keepingUp, 0, seal.Threshold(validators)); got != order.NearlyAll {
		t.Errorf("with the responses of all that are left, the turnout is %d", got)
	}
}

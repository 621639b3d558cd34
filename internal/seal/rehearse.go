package seal

import (
	"iter"
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
)

// Rehearse returns the seals that the next block would complete with these
// shares, and changes nothing. It stops at the first that fails: the block may
// never come, and the search for a false share is too dear to risk.
func (c *Collector) Rehearse(shares iter.Seq2[record.Validator, record.Share], brought ...record.Share) (seals []Seal) {
	double := *c
	double.state.Waiting, double.brought = nil, brought
	for _, w := range c.state.Waiting {
		double.state.Waiting = append(double.state.Waiting,
			&waiting{Height: w.Height, Root: w.Root, Signers: slices.Clone(w.Signers), Shares: slices.Clone(w.Shares)})
	}
	for from, share := range shares {
		double.Add(from, share)
	}
	for _, w := range double.state.Waiting {
		if len(w.Signers) < Threshold(c.group.size) {
			break
		}
		signature, ok := double.trySeal(w, c.group)
		if !ok {
			break
		}
		seals = append(seals, Seal{w.Height, signature})
	}
	return seals
}

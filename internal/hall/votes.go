package hall

import (
	"cmp"
	"slices"

	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// votes gathers a block's commitments, reveals and excuses. They come by validator, and are
// handed on by hearing, since most of the cost of one is fetching its hearing from memory.
type votes []vote

type vote struct {
	hearing record.HearingID
	place   uint32 // in the block
	index   uint32 // among its batch's reveals, commitments and excuses, in that order
	batch   *record.Batch
}

func (vs *votes) add(b *record.Batch) {
	first := len(*vs)
	add := func(hearing record.HearingID) {
		*vs = append(*vs, vote{hearing, uint32(len(*vs)), uint32(len(*vs) - first), b})
	}
	for i := range b.Reveals {
		add(b.Reveals[i].Hearing)
	}
	for i := range b.Commits {
		add(b.Commits[i].Hearing)
	}
	for i := range b.Excuses {
		add(b.Excuses[i].Hearing)
	}
}

func (vs *votes) handTo(k *kernel.Kernel) {
	slices.SortFunc(*vs, func(a, b vote) int {
		return cmp.Or(cmp.Compare(a.hearing, b.hearing), cmp.Compare(a.place, b.place))
	})
	for _, v := range *vs {
		b, i := v.batch, int(v.index)
		switch commit := i - len(b.Reveals); {
		case commit < 0:
			k.Reveal(b.From, b.Reveals[i])
		case commit < len(b.Commits):
			k.Commit(b.From, b.Commits[commit])
		default:
			k.Excuse(b.From, b.Excuses[commit-len(b.Commits)], b.Height)
		}
	}
	clear(*vs)
	*vs = (*vs)[:0]
}

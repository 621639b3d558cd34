package hall

import (
	"cmp"
	"slices"
	"sync"

	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// votes are commitments, reveals and excuses. They come by validator, and are handed
// on by hearing, since most of the cost of one is fetching its hearing from memory.
type votes []vote

type vote struct {
	hearing record.HearingID
	place   uint32 // in the block
	index   uint32 // among its batch's reveals, commitments and excuses, in that order
	batch   *record.Batch
}

const batchesForACore = 16

// takeVotes shares a block's hearings among the cores. No vote bears on another hearing, so that changes no result.
func takeVotes(k *kernel.Kernel, batches []*record.Batch, cores int) {
	var others sync.WaitGroup
	for core := 1; core < cores; core++ {
		others.Go(func() { shareOf(batches, core, cores).handTo(k) })
	}
	shareOf(batches, 0, cores).handTo(k)
	others.Wait()
}

func shareOf(batches []*record.Batch, core, cores int) (vs votes) {
	for _, b := range batches {
		index := uint32(0)
		add := func(hearing record.HearingID) {
			if int(uint64(hearing)%uint64(cores)) == core {
				vs = append(vs, vote{hearing, uint32(len(vs)), index, b})
			}
			index++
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
	return vs
}

func (vs votes) handTo(k *kernel.Kernel) {
	slices.SortFunc(vs, func(a, b vote) int { return cmp.Or(cmp.Compare(a.hearing, b.hearing), int(a.place)-int(b.place)) })
	for n, v := range vs {
		b, i := v.batch, int(v.index)
		switch commit := i - len(b.Reveals); {
		case commit < 0:
			k.Reveal(b.From, b.Reveals[i])
		case commit < len(b.Commits):
			k.Commit(b.From, b.Commits[commit])
		default:
			k.Excuse(b.From, b.Excuses[commit-len(b.Commits)], b.Height)
		}
		if n+1 == len(vs) || vs[n+1].hearing != v.hearing {
			k.Prepare(v.hearing)
		}
	}
}

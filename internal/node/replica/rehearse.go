package replica

import (
	"bytes"
	"slices"
	"sync"

	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// A block is known two rounds of voting before it is decided, and a node has
// little to do meanwhile. So it inspects the proposal, and then rehearses it:
// it does all of the work that changes nothing. If another block is decided,
// only that time is lost.

// A preview is a proposal that has been inspected, or soon will have been.
type preview struct {
	raw   order.Block
	term  *Term
	block func() *Block
}

func (p *preview) shows(raw order.Block, term *Term) bool {
	return p != nil && p.term == term && p.raw.Height == raw.Height && p.raw.Proposer == raw.Proposer &&
		p.raw.Time.Equal(raw.Time) && slices.EqualFunc(p.raw.Entries, raw.Entries, bytes.Equal)
}

// Preview inspects a block that is only proposed, so that [Inspector.Inspect]
// need not. It takes one core, and leaves the rest to the vote.
func (in *Inspector) Preview(raw order.Block) *Block {
	p := &preview{raw: raw, term: in.ahead.Load()}
	p.block = sync.OnceValue(func() *Block { return in.inspect(raw, p.term, 1) })
	in.preview.Store(p)
	return p.block()
}

// A rehearsal holds for one block, after the block before it.
type rehearsal struct {
	done    bool
	seals   []seal.Seal
	unended map[record.QuestionID]bool // of those that it asks
}

// Rehearse readies a block for Apply, if it is the next one.
func (r *Replica) Rehearse(block *Block) {
	if block.rehearsal.done || block.Height != r.hall.Now().Height+1 || block.Term != r.Term() {
		return
	}
	block.rehearsal.done = true
	var parts sync.WaitGroup
	parts.Go(func() { block.rehearsal.seals = r.collector.Rehearse(block.shares) })
	parts.Go(func() { block.rehearsal.unended = r.unended(block) })
	block.Prepared = r.hall.Prepare(block.Batches)
	parts.Wait()
}

func (b *Block) shares(yield func(record.Validator, record.Share) bool) {
	for _, batch := range b.Batches {
		for _, share := range b.Term.sharesIn(batch) {
			if !yield(batch.From, share) {
				return
			}
		}
	}
}

// unended returns the questions that a block asks and the store knows nothing of.
func (r *Replica) unended(block *Block) map[record.QuestionID]bool {
	var asked []record.QuestionID
	for _, v := range block.verdicts {
		if v.signed && v.request.Kind == record.Ask {
			asked = append(asked, record.QuestionFor(v.request.App, v.request.Key))
		}
	}
	unended, _ := r.store.Unknown(asked) // if the disk has failed, the hall will find out
	return unended
}

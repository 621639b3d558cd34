package replica

import (
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/store/ids"
)

// A Decision is a block that the hall has taken, and the store has not.
//
// Invariant: each is given to [Replica.Keep], in order, even by a caller that is stopping. Readers of the archive
// wait for that, and so does the next block's root. So the hall is at most two blocks ahead of the store.
type Decision struct {
	Applied

	leaves   *statements
	replayed bool          // the store has it already
	receipts []int         // the leaf of each reply that took its request
	draft    *draft        // whose statement is under its root
	unsealed []record.Link // once it has been decided
	kept     chan struct{}
	ids      *ids.Sum // see [pending]
	endings  *pending
}

func (r *Replica) newDecision(block *Block) *Decision {
	d := &Decision{leaves: r.statements.take(), replayed: block.stored != nil, kept: make(chan struct{}), ids: new(ids.Sum)}
	d.Block, d.leaves.block.Level.Height = block.Block, block.Height
	return d
}

// pending are the questions that the hall has forgotten in one block. The store has them once kept is closed.
type pending struct {
	height uint64
	ended  []*certificate.Question
	kept   chan struct{}
	ids    *ids.Sum // of all results up to these, by then; nil before the first block after a start

	// These are known once the block has its root.
	leaves []record.Digest // of their results
	last   uint64          // the seq of the last
}

// indexed returns what the index of ids will have for one of them.
func (p *pending) indexed(i int) ids.Value {
	return ids.NewValue(p.last-uint64(len(p.ended)-1-i), p.ended[i].Request, p.leaves[i])
}

func nothingPending(height uint64) *pending {
	p := &pending{height: height, kept: make(chan struct{})}
	close(p.kept)
	return p
}

// Keep stores a decision, and wakes those who wait for it. It may run beside the next Decide, and never reads the hall.
func (r *Replica) Keep(d *Decision) (Applied, error) {
	defer r.statements.leave(d.leaves)
	defer d.leaves.reset()
	err := r.store.Err()
	if !d.replayed {
		err = r.store.Write(d.leaves.block)
	}
	for i, q := range d.Effects.Ended {
		r.ids.Add(q.ID, d.endings.indexed(i))
	}
	*d.ids = r.ids
	close(d.kept)
	if err != nil {
		return Applied{}, err
	}
	r.waiters.notify(d.Applied, d.receipts)
	r.early.keep(d)
	r.serveEarly()
	applied := d.Applied
	applied.Checkpoint, err = r.sealedCheckpoint(d.leaves.block.Seals)
	if d.draft != nil {
		r.stated = d.draft
	}
	return applied, err
}

// stored returns the store, once it has every question that the hall has forgotten.
func (r *Replica) stored() *store.Store {
	<-r.latest.Load().kept
	return r.store
}

// Height returns that of the last block decided. Unlike [Replica.Now], it does not wait for one that the hall is busy with.
func (r *Replica) Height() uint64 { return r.latest.Load().height }

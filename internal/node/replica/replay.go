package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
)

// After a crash the store is ahead of the checkpoint, and only the hall has to be
// brought up to it. The store notes each block in which no signature and no share
// proved false. Replaying such a block, a replica checks none of them again, takes
// its seals and its results' leaves from the store, and writes nothing.

// InspectLate inspects a block for a node that is catching up. It takes one core,
// which keeps ahead of the hall and leaves the others to the node's neighbours.
func (r *Replica) InspectLate(raw order.Block) (*Block, error) {
	b := r.newBlock(raw, r.ahead.Load())
	r.signedFor.Store(new(b.SignedFor))
	spotless, err := r.store.Spotless(raw.Height)
	if spotless {
		level, failure := r.store.Level(raw.Height)
		b.stored, err = level.Leaves, failure
	}
	return r.inspect(b, raw.Entries, 1), err
}

// storedSeals returns those that the store has for the heights still waiting.
func (r *Replica) storedSeals() (seals []seal.Seal) {
	for _, link := range r.collector.Unsealed() {
		signature, _ := r.store.Seal(link.Height) // without it, the shares are combined
		if len(signature) != len(seal.Signature{}) {
			break
		}
		seals = append(seals, seal.Seal{Height: link.Height, Signature: seal.Signature(signature)})
	}
	return seals
}

// holdToStore fails if a block that the store has had comes to other leaves now. That shows a fault of this
// program, and not of the disk. The store's leaves may have been sealed and served, so they are never replaced.
func (r *Replica) holdToStore(block *Block, d *Decision) error {
	if block.Height > r.hadApplied && block.stored == nil {
		return nil
	}
	stored := block.stored
	if stored == nil {
		level, err := r.store.Level(block.Height)
		if err != nil && !errors.Is(err, store.ErrNoLevel) {
			return unlessElsewhere(err)
		}
		stored = level.Leaves
	}
	if !slices.Equal(d.leaves.block.Level.Leaves, stored) {
		d.replayed, d.receipts = true, nil
		return fmt.Errorf("%w: replaying the block gave another root than the store has", seal.ErrDiverged)
	} else if len(stored) > 0 {
		return nil
	}
	// Only a later root covers this block's notices, so they too must stay as they are.
	lacking, err := r.store.NextLacking(block.Height)
	d.replayed = lacking == 0
	return err
}

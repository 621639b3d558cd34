package replica

import (
	"crypto/ed25519"
	"fmt"

	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// An Epoch is one that has begun. It is never modified.
type Epoch struct {
	*epoch.Epoch
	Document []byte // nil for the genesis
	First    uint64 // the height of its first block; 0 for the genesis

	keys []ed25519.PublicKey
}

func begun(e *epoch.Epoch, document []byte, first uint64) *Epoch {
	return &Epoch{Epoch: e, Document: document, First: first, keys: e.Keys()}
}

// Epoch returns the epoch of the last block applied.
func (r *Replica) Epoch() *Epoch { return r.epoch.Load() }

// Begin tells the inspector that an epoch begins with the next block that it
// will be given. The error may be [epoch.ErrUnknownRules].
func (in *Inspector) Begin(document []byte, first uint64) error {
	next, err := in.ahead.Load().Next(document)
	if err == nil {
		in.ahead.Store(begun(next, document, first))
	}
	return err
}

// begin readies the seals for a block that begins an epoch, and returns what the
// hall must know. Heights that are still unsealed go to the new validators too:
// the key is the same, and too few of the old ones may be left to finish them.
func (r *Replica) begin(next *Epoch) (*hall.Change, error) {
	change := &hall.Change{Config: next.Hall}
	for _, v := range r.Epoch().Members() {
		if next.Has(v) && !next.Holds(v, r.Epoch().keys[v]) {
			change.NewKeys = append(change.NewKeys, v)
		}
	}
	if err := r.collector.Rekey(next.Seal); err != nil {
		return nil, fmt.Errorf("epoch %d: %w", next.Number, err)
	}
	return change, nil
}

// sharesIn returns a batch's shares, unless its sender signed them before it
// could know of this epoch. Those are of the old key, and would seem false.
func (e *Epoch) sharesIn(batch record.Verified) []record.Share {
	if batch.Height < e.First {
		return nil
	}
	return batch.Shares
}

// resume takes up the epoch that a checkpoint is in.
func (r *Replica) resume(document []byte, first uint64) error {
	e, err := epoch.Read(document)
	if err != nil {
		return err
	}
	r.epoch.Store(begun(e, document, first))
	r.ahead.Store(r.Epoch())
	return r.collector.Rekey(e.Seal)
}

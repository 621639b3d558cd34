package replica

import (
	"crypto/ed25519"
	"fmt"

	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A Term is an epoch that has begun. It is never modified.
type Term struct {
	*epoch.Epoch
	Document []byte // nil for the genesis
	First    uint64 // the height of its first block; 0 for the genesis

	keys []ed25519.PublicKey
}

func termOf(e *epoch.Epoch, document []byte, first uint64) *Term {
	return &Term{Epoch: e, Document: document, First: first, keys: e.Keys()}
}

// Term returns the epoch of the last block applied.
func (r *Replica) Term() *Term { return r.term.Load() }

// Begin tells the inspector that an epoch begins with the next block that it
// will be given. The error may be [epoch.ErrUnknownRules].
func (in *Inspector) Begin(document []byte, first uint64) error {
	next, err := in.ahead.Load().Next(document)
	if err == nil {
		in.ahead.Store(termOf(next, document, first))
	}
	return err
}

// begin readies the seals for a block that begins an epoch, and returns what the
// hall must know. Heights that are still unsealed go to the new validators too:
// the key is the same, and too few of the old ones may be left to finish them.
func (r *Replica) begin(next *Term) (*hall.Change, error) {
	change := &hall.Change{Config: next.Hall}
	for _, v := range r.Term().Members() {
		if next.Has(v) && !next.Holds(v, r.Term().keys[v]) {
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
func (t *Term) sharesIn(batch record.Verified) []record.Share {
	if batch.Height < t.First {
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
	r.term.Store(termOf(e, document, first))
	r.ahead.Store(r.Term())
	return r.collector.Rekey(e.Seal)
}

package replica

import (
	"context"
	"errors"

	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/opentree"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// ErrNotEntered means that a question is open, but the tree of open questions does not have it as the hall had a moment ago.
var ErrNotEntered = errors.New("the question is not in the register")

// OpenTree returns the tree of open questions, once it has had every block that the hall has.
func (r *Replica) OpenTree() *opentree.Tree {
	r.stored()
	return r.openTree
}

// Entry returns the latest page of the tree of open questions, and the way to its root from a question. The page is nil if that is not open.
func (r *Replica) Entry(id record.QuestionID) (*opentree.Page, seal.Proof, error) {
	var entry *record.Entry
	r.Read(func(h *hall.Hall) {
		if q := h.Record(id); q != nil {
			entry = new(view.Entry(h, q))
		}
	})
	if entry == nil {
		return nil, seal.Proof{}, nil
	}
	page, proof := r.OpenTree().Prove(entry)
	if page == nil {
		return nil, seal.Proof{}, ErrNotEntered
	}
	return page, proof, nil
}

// Sealed waits for a page's seal, and returns the way to that from its root.
func (r *Replica) Sealed(ctx context.Context, page *opentree.Page) (seal.Proof, error) {
	sealed, stop := r.waiters.heights.listen(page.Height)
	defer stop()
	for {
		if proof, err := r.proveLeaf(page.Height, page.Root, nil); err != nil {
			return seal.Proof{}, err
		} else if proof != nil {
			return *proof, nil
		}
		select {
		case <-sealed:
		case <-ctx.Done():
			return seal.Proof{}, context.Cause(ctx)
		}
	}
}

// archived is for the tree of open questions, while a root is worked out. If the disk fails, so does that.
func (r *Replica) archived(id record.QuestionID) bool {
	values, err := r.store.Locate(id)
	if err != nil {
		_ = r.store.Fail(err)
		return false
	}
	return endedBy(values[0], r.endedBefore)
}

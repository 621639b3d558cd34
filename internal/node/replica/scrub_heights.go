package replica

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
)

// An effort says whether to check the next seal or result thoroughly. Every height is held to the one
// before it, and every result to its leaf, whatever it says. The rest costs ten times as much.
type effort func() bool

func thoroughly() bool { return true }

// bySample is thorough with all of a small store. In a large one, a database that has forgotten a file lacks the keys of thousands of results, so a sample shows that.
func bySample() effort {
	const all, oneIn = 20_000, 64
	asked := 0
	return func() bool {
		asked++
		return asked <= all || rand.N(oneIn) == 0
	}
}

// scrubHeights begins at a random one, so that a node that is often restarted still gets to them all.
func (r *Replica) scrubHeights(ctx context.Context, isThorough effort, rest func(context.Context) error) error {
	last, err := r.store.LastSealed()
	if err != nil || last == 0 {
		return err
	}
	middle := rand.N(last)
	if err := r.scrubRange(ctx, middle, last, isThorough, rest); err != nil {
		return err
	}
	return r.scrubRange(ctx, 0, middle, isThorough, rest)
}

func (r *Replica) scrubRange(ctx context.Context, after, through uint64, isThorough effort, rest func(context.Context) error) error {
	for {
		if hole := r.store.Hole(); hole.Exists() && after >= hole.After.Height {
			after = max(after, hole.Last.Height)
		}
		height, err := r.store.NextSealed(max(after, r.store.Floor()) + 1)
		if err != nil || height == 0 || height > through {
			return unlessElsewhere(err)
		}
		if err := unlessElsewhere(r.checkHeight(height, isThorough)); err != nil {
			return err
		}
		if err := rest(ctx); err != nil {
			return err
		}
		after = height
	}
}

// unlessElsewhere lets a check pass over what is not on the disk.
func unlessElsewhere(err error) error {
	if store.IsElsewhere(err) {
		return nil
	}
	return err
}

// checkHeight holds a sealed height, with its results and their indexes, to its seal.
func (r *Replica) checkHeight(height uint64, isThorough effort) error {
	before, ended, err := sealedBefore(r.store, height)
	if err != nil {
		return err
	}
	level, err := sealedLevel(r.store, height)
	if err != nil {
		return err
	}
	signature, err := r.store.Seal(height)
	if err != nil {
		return err
	}
	link, total := record.Encode(record.Statement{Link: &before}), record.Encode(level.Summary())
	if len(signature) != len(seal.Signature{}) || len(level.Leaves) < 2 || level.Leaves[1] != seal.Leaf(total) {
		return r.store.Fail(durable.Corruptf("height %d lacks its seal or its count of results", height))
	}
	if isThorough() {
		_, err = r.verifier.Verify(seal.NewTree(level.Leaves).Prove(height, seal.Signature(signature), 0, link))
	}
	if err != nil || level.Leaves[0] != seal.Leaf(link) {
		return r.store.Fail(durable.Corruptf("height %d is not what was sealed after height %d", height, before.Height))
	}
	return r.checkResults(level, ended, isThorough)
}

// checkResults takes the seq of the last result before a level.
func (r *Replica) checkResults(level store.Level, ended uint64, isThorough effort) (err error) {
	if ended >= level.Total.Ended {
		return nil
	}
	var opened []store.Result
	lastLeaf := 0
	scanErr := r.store.After(ended, func(stored store.Result) bool {
		seq, leaf := stored.Location.Seq, seal.Leaf(stored.Statement)
		if stored.Leaf <= lastLeaf || stored.Leaf >= len(level.Leaves) || level.Leaves[stored.Leaf] != leaf {
			err = r.store.Fail(durable.Corruptf("result %d is not the one that was sealed", seq))
		} else if isThorough() || seq != ended+1 {
			stored, err = r.openResult(level.Height, ended, stored)
			stored.Digest = leaf
			opened = append(opened, stored)
		}
		ended, lastLeaf = seq, stored.Leaf
		return err == nil && ended < level.Total.Ended
	})
	if err := cmp.Or(scanErr, err); err != nil {
		return err
	} else if ended != level.Total.Ended {
		return r.store.Fail(durable.Corruptf("the result after %d is missing", ended))
	}
	return r.store.CheckIndexed(opened)
}

// openResult holds all that is stored beside a statement to that, and returns the result as it was written.
func (r *Replica) openResult(height, before uint64, stored store.Result) (written store.Result, _ error) {
	seq := stored.Location.Seq
	var sealed record.Statement
	if record.Decode(stored.Statement, &sealed) != nil || sealed.Result == nil || sealed.Seq != seq {
		return written, r.store.Fail(durable.Corruptf("result %d is not the one that was sealed", seq))
	}
	written = store.NewResult(sealed.Result, seq, height, stored.Leaf, nil)
	votes, err := r.store.Record(stored)
	switch {
	case err != nil:
	case seq-sealed.Skipped != before+1:
		err = durable.Corruptf("the result after %d is missing", before)
	case written.ID != stored.ID || written.Location != stored.Location:
		err = durable.Corruptf("result %d is stored as another", seq)
	case votes != nil && !sealed.Result.Covers(votes):
		err = durable.Corruptf("the vote record of result %d is not the one that was sealed", seq)
	}
	return written, r.store.Fail(err)
}

// sealedLevel is for a height that the store itself says was sealed. Only then is a missing level damage.
func sealedLevel(from *store.Store, height uint64) (store.Level, error) {
	level, err := from.Level(height)
	if errors.Is(err, store.ErrNoLevel) {
		err = from.Fail(durable.Corruptf("height %d was sealed, and its leaves are missing", height))
	}
	return level, err
}

// sealedBefore returns the link that a height should have, and the results up to there.
func sealedBefore(from *store.Store, height uint64) (link record.Link, ended uint64, err error) {
	link.Height, err = from.SealedBefore(height)
	if err != nil || link.Height == 0 {
		return link, 0, err
	}
	level, err := sealedLevel(from, link.Height)
	if err != nil {
		return link, 0, err
	}
	link.Root = seal.NewTree(level.Leaves).Root()
	return link, level.Total.Ended, nil
}

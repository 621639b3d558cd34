package replica

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
)

// Checksums keep a damaged byte from being read, but cannot tell that whole files
// are forgotten: a database with half its index of files looks like one that lost
// power. Seals can. Each covers its results, a count of them and the seal before,
// and a checkpoint is saved only after all that its own seal covers.
//
// Whatever these checks find fails the store, which then answers nothing.

// checkCheckpoint makes sure that a checkpoint is the one that the network sealed,
// and that the store has not gone back to before it.
func (r *Replica) checkCheckpoint(saved io.Reader) (Label, error) {
	label, err := ReadLabel(saved)
	if err != nil {
		return label, r.store.Fail(durable.Corruptf("its checkpoint cannot be read: %w", err))
	}
	if label.Network != r.network {
		return label, fmt.Errorf("the data directory belongs to network %s, not %s", label.Network, r.network)
	}
	sum := sha256.New()
	if _, err := io.Copy(sum, saved); err != nil {
		return label, err
	}
	_, err = r.verifier.Verify(label.Proof)
	if err != nil || record.Digest(sum.Sum(nil)) != label.Sum || !bytes.Equal(label.Proof.Statement, record.Encode(label.Statement())) {
		return label, r.store.Fail(durable.Corruptf("its checkpoint is not one that was sealed"))
	}
	return label, unlessElsewhere(r.checkHeight(label.Proof.Height))
}

// checkShelf makes sure that the shelf is that of a checkpoint, as far as can be told without reading its rows.
func (r *Replica) checkShelf(label Label) error {
	if height, summary := r.store.Shelf.Saved(); height != label.Height || summary != label.Shelf {
		return r.store.Fail(durable.Corruptf("its shelf, of height %d, is not that of its checkpoint, of height %d", height, label.Height))
	}
	return nil
}

// scrubState holds the checkpoint, and every row of its shelf, to the seal.
func (r *Replica) scrubState(ctx context.Context, rest func(context.Context) error) error {
	shelved, _ := r.store.Shelf.Saved() // First, since a checkpoint may be saved meanwhile.
	saved, rows, err := r.store.OpenState()
	if saved == nil && err == nil && shelved > 0 {
		return r.store.Fail(durable.Corruptf("its checkpoint of height %d is missing", shelved))
	} else if saved == nil {
		return err
	}
	defer rows.Close()
	label, err := r.checkCheckpoint(saved)
	if err := errors.Join(err, saved.Close()); err != nil {
		return err
	}
	return rows.Check(label.Shelf, func() error { return rest(ctx) })
}

// scrubIDs holds the index of ids to the sum that the checkpoint begins with.
func (r *Replica) scrubIDs(ctx context.Context, rest func(context.Context) error) error {
	saved, rows, err := r.store.OpenState()
	if saved == nil {
		return err
	}
	_, labelErr := ReadLabel(saved)
	sealed, err := ReadIDSum(saved)
	if err := errors.Join(labelErr, err, saved.Close(), rows.Close()); err != nil {
		return r.store.Fail(err)
	}
	found, err := r.store.SumIDs(sealed.Through, func() error { return rest(ctx) })
	if err == nil && found != sealed {
		err = r.store.Fail(durable.Corruptf("its index of ids is not the one that was sealed"))
	}
	return err
}

// Scrub checks the checkpoint, its shelf, the index of ids and every sealed height once. It begins at a random
// one, so that a node that is often restarted still gets to them all. It calls
// rest between heights, and stops at its error.
func (r *Replica) Scrub(ctx context.Context, rest func(context.Context) error) error {
	if err := r.scrubState(ctx, rest); err != nil {
		return err
	}
	if err := r.scrubIDs(ctx, rest); err != nil {
		return err
	}
	if err := r.scrubHeights(ctx, rest); err != nil {
		return err
	}
	return r.store.ReadAll(func() error { return rest(ctx) }) // for the events, and whatever else no height has led to
}

func (r *Replica) scrubHeights(ctx context.Context, rest func(context.Context) error) error {
	last, err := r.store.LastSealed()
	if err != nil || last == 0 {
		return err
	}
	middle := rand.N(last)
	if err := r.scrub(ctx, middle, last, rest); err != nil {
		return err
	}
	return r.scrub(ctx, 0, middle, rest)
}

func (r *Replica) scrub(ctx context.Context, after, through uint64, rest func(context.Context) error) error {
	for {
		if hole := r.store.Hole(); hole.Exists() && after >= hole.After.Height {
			after = max(after, hole.Last.Height)
		}
		height, err := r.store.NextSealed(max(after, r.store.Floor()) + 1)
		if err != nil || height == 0 || height > through {
			return unlessElsewhere(err)
		}
		if err := unlessElsewhere(r.checkHeight(height)); err != nil {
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
func (r *Replica) checkHeight(height uint64) error {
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
	if _, err := r.verifier.Verify(seal.NewTree(level.Leaves).Prove(height, seal.Signature(signature), 0, link)); err != nil {
		return r.store.Fail(durable.Corruptf("height %d is not what was sealed after height %d", height, before.Height))
	}
	for ended < level.Total.Ended {
		next, err := r.store.ResultAfter(ended)
		if err != nil {
			return err
		}
		if err := r.checkResult(level, ended, next); err != nil {
			return err
		}
		ended = next.Location.Seq
	}
	return nil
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

func (r *Replica) checkResult(level store.Level, before uint64, stored store.Result) error {
	seq := stored.Location.Seq
	var sealed record.Statement
	if stored.Leaf != slices.Index(level.Leaves, seal.Leaf(stored.Statement)) || record.Decode(stored.Statement, &sealed) != nil || sealed.Seq != seq {
		return r.store.Fail(durable.Corruptf("result %d is not the one that was sealed", seq))
	}
	if seq-sealed.Skipped != before+1 {
		return r.store.Fail(durable.Corruptf("the result after %d is missing", before))
	}
	result := sealed.Result
	want := store.Location{Seq: seq, Height: level.Height, Request: result.Request}
	byID, _, idErr := r.store.Find(result.Question)
	var byContract store.Location
	contractErr := r.store.OnContract(result.Contract, result.Rank(seq)-1, func(next store.Result) bool {
		byContract = next.Location
		return false
	})
	var byOwner uint64
	ownerErr := r.store.OfOwner(result.Owner, seq+1, func(found uint64) bool {
		byOwner = found
		return false
	})
	votes, err := r.store.Record(stored)
	if store.IsElsewhere(contractErr) {
		byContract, contractErr = want, nil
	}
	switch err := cmp.Or(r.store.Err(), idErr, contractErr, ownerErr, err); {
	case err != nil:
		return err
	case byID.Location != want || byContract != want || byOwner != seq:
		return r.store.Fail(durable.Corruptf("result %d is missing from an index", seq))
	case votes != nil && !result.Covers(votes):
		return r.store.Fail(durable.Corruptf("the vote record of result %d is not the one that was sealed", seq))
	}
	return nil
}

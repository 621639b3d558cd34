package replica

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store/ids"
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
	return label, unlessElsewhere(r.checkHeight(label.Proof.Height, thoroughly))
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

// savedIDs returns the sum that the saved checkpoint begins with. It is empty if there is none.
func (r *Replica) savedIDs() (sealed ids.Sum, _ error) {
	saved, rows, err := r.store.OpenState()
	if saved == nil {
		return sealed, err
	}
	_, labelErr := ReadLabel(saved)
	sealed, err = ReadIDSum(saved)
	return sealed, r.store.Fail(errors.Join(labelErr, err, saved.Close(), rows.Close()))
}

// scrubIDs holds the index of ids to the checkpoint's sum.
func (r *Replica) scrubIDs(ctx context.Context, rest func(context.Context) error) error {
	sealed, err := r.savedIDs()
	if err != nil || sealed.Count == 0 {
		return err
	}
	found, err := r.store.SumIDs(sealed.Through, func() error { return rest(ctx) })
	if err == nil && found != sealed {
		err = r.store.Fail(durable.Corruptf("its index of ids is not the one that was sealed"))
	}
	return err
}

// Scrub checks the checkpoint, its shelf, the index of ids and every sealed height on the disk once.
// It calls rest between heights, and stops at its error.
func (r *Replica) Scrub(ctx context.Context, rest func(context.Context) error) error {
	return r.scrub(ctx, thoroughly, rest)
}

// Skim is a [Replica.Scrub] that is cheap enough to keep up with the peak. It still reads every byte, and holds it to a checksum.
func (r *Replica) Skim(ctx context.Context, rest func(context.Context) error) error {
	return r.scrub(ctx, bySample(), rest)
}

func (r *Replica) scrub(ctx context.Context, isThorough effort, rest func(context.Context) error) error {
	if err := r.scrubState(ctx, rest); err != nil {
		return err
	}
	if err := r.scrubIDs(ctx, rest); err != nil {
		return err
	}
	if err := r.scrubHeights(ctx, isThorough, rest); err != nil {
		return err
	}
	return r.store.ReadAll(func() error { return rest(ctx) }) // for the events, and whatever else no height has led to
}

package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"

	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/upgrade/legacy"
)

// A source is a copy of the old store, whose checkpoint and shelf have been held to their seal.
// Every old format keeps the shelf, blocks and a checkpoint's label as today's does, and formats from 5 on their history too, so today's code opens those.
type source struct {
	*legacy.Checkpoint
	format  int
	store   *store.Store
	epoch   *epoch.Epoch
	vouched uint64           // the height whose seal covers the checkpoint
	sealed  store.Level      // the last that was
	link    record.Link      // to that
	untaken []record.Request // once the stop has been found quiet
}

// isClosed reports whether the validators had closed the network by the checkpoint.
func (old *source) isClosed() bool { return old.Head.Closures%2 == 1 }

func (r *Run) open(ctx context.Context, work workingCopy) (*source, error) {
	r.Say("Checking the checkpoint against its seal.")
	s, err := work.openOld(ctx, r.progress("results converted"))
	if err != nil {
		return nil, err
	}
	old := &source{format: work.format, store: s, epoch: r.Home.Genesis.Epoch(r.Home.Network)}
	if err := r.read(ctx, old, work.path(sourceDir)); err != nil {
		_ = s.Close() // It is only a copy.
		return nil, err
	}
	return old, nil
}

// importCheckpoint gives a store the old checkpoint in its directory, if there is one.
func importCheckpoint(s *store.Store, dir string) error {
	compressed, err := os.ReadFile(filepath.Join(dir, "checkpoint.zst"))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	decoder, _ := zstd.NewReader(nil) // It has no options to refuse.
	defer decoder.Close()
	saved, err := decoder.DecodeAll(compressed, nil)
	if err != nil {
		return s.Fail(fmt.Errorf("read checkpoint.zst: %w", err))
	}
	return s.ImportCheckpoint(saved)
}

func (r *Run) read(ctx context.Context, old *source, dir string) error {
	archive, err := r.Home.OpenArchive("upgrade")
	if err := cmp.Or(err, importCheckpoint(old.store, dir)); err != nil {
		return err
	}
	old.store.Archive = archive // It is only read.
	label, content, err := replica.ReadSealed(ctx, r.Home.Network, r.Home.Genesis, old.store)
	if err != nil {
		return err
	} else if content == nil {
		return fmt.Errorf("%w: it has no checkpoint yet", ErrNotQuiet)
	}
	if old.Checkpoint, err = legacy.Open(old.format, content, old.store.Shelf); err != nil {
		return err
	}
	if old.Head.EpochFirst > 0 {
		if old.epoch, err = epoch.Read(old.Head.Epoch); err != nil {
			return err
		}
	}
	last, err := old.store.LastSealed()
	if err != nil {
		return err
	}
	if old.sealed, err = old.store.Level(last); err != nil {
		return err
	}
	old.vouched, old.link = label.Proof.Height, record.Link{Height: old.sealed.Height, Root: seal.NewTree(old.sealed.Leaves).Root()}
	if old.format == legacy.Format7 {
		return nil
	}
	return old.countResults(ctx, r.progress("results read"))
}

// countResults shows the checkpoint every result that came before it.
func (old *source) countResults(ctx context.Context, counted func()) (err error) {
	scanErr := old.store.ForClients().After(0, func(result store.Result) bool {
		var sealed record.Statement
		err = cmp.Or(ctx.Err(), record.Decode(result.Statement, &sealed))
		if err != nil || result.Location.Seq > old.Head.Ended {
			return false
		}
		old.Count(sealed.Result)
		counted()
		return true
	})
	if store.IsElsewhere(scanErr) {
		return fmt.Errorf("an upgrade reads every old result, and this validator cannot just now: %w", scanErr)
	}
	return cmp.Or(scanErr, err)
}

package node

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/internal/store"
)

// useArchive refuses to run without the one that has part of the store's history.
func (n *node) useArchive() error {
	n.store.Archive = n.archive
	if n.archive == nil && n.store.Floor() > 0 {
		return fmt.Errorf("its history up to block %d is in an archive; name that again under archive, in its settings", n.store.Floor())
	}
	return nil
}

func (n *node) mover() store.Mover {
	return store.Mover{Store: n.store, Key: n.home.Keys.Signing, Keep: n.home.Settings.Archive.Kept()}
}

// tendArchive moves history there. While that fails, history stays on the disk.
func (n *node) tendArchive(ctx context.Context) error {
	mover, marked := n.mover(), false
	for ; ctx.Err() == nil; sleep(ctx, max(time.Second, min(mover.Keep/10, 20*time.Second))) {
		var markErr, moveErr error
		if !marked {
			isWhole := !n.store.Hole().Exists() // or more packs may be adopted
			markErr = mover.MarkAll(ctx)
			marked = markErr == nil && isWhole
		}
		for more := true; more; {
			more, moveErr = n.moveHistory(ctx, mover)
		}
		err := cmp.Or(moveErr, markErr, mover.Sample(ctx))
		wasFailing := n.archiveFailing.Swap(err != nil)
		if err != nil && !wasFailing && ctx.Err() == nil {
			n.logger.Warn("the archive has failed; history that cannot be moved there stays on this disk", "error", err)
		}
	}
	return ctx.Err()
}

func (n *node) moveHistory(ctx context.Context, mover store.Mover) (more bool, _ error) {
	n.oldRecords.Lock()
	defer n.oldRecords.Unlock()
	below, _ := n.store.Shelf.Saved() // the checkpoint, from which a restart replays
	lacking, err := n.store.NextLacking(n.forgone.Load() + 1)
	if err != nil {
		return false, err
	}
	copied, copyErr := mover.Copy(ctx, min(below, cmp.Or(lacking, below)))
	dropped, err := mover.Drop(ctx, time.UnixMilli(n.replica.Now().Unix))
	return copied || dropped, cmp.Or(copyErr, err)
}

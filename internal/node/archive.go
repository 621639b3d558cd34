package node

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/store/archive"
)

// useArchive refuses to run without the one that has part of the store's history.
func (n *node) useArchive() error {
	n.store.Archive = n.archive
	n.skipTo.Store(n.store.Floor())
	if n.archive == nil && n.store.Floor() > 0 {
		return fmt.Errorf("its history up to block %d is in an archive; name that again under archive, in its settings", n.store.Floor())
	}
	return nil
}

// tendArchive moves history there. While that fails, history stays on the disk.
func (n *node) tendArchive(ctx context.Context) error {
	mover := store.Mover{Store: n.store, Key: n.home.Keys.Signing, Keep: n.home.Settings.Archive.Kept()}
	marked := false
	for ; ctx.Err() == nil; sleep(ctx, max(time.Second, min(mover.Keep/10, 20*time.Second))) {
		var markErr, moveErr error
		if !marked {
			markErr = mover.MarkAll(ctx)
			marked = markErr == nil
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

// shortcut returns what a node that needs a snapshot does before each donor's turn: it takes what it can of the
// history from its archive. While that fails it goes on with the donors, who may have an archive that works, or all of it.
func (n *node) shortcut(members []order.Member) func(context.Context, func() uint64) error {
	var done uint64 // the checkpoint below which it has taken all that it can
	var nextTry time.Time
	return func(ctx context.Context, offered func() uint64) error {
		if err := n.checkFloor(); err != nil || n.archive == nil || time.Now().Before(nextTry) {
			return err
		}
		below, began := offered(), time.Now()
		if below <= done && n.store.Indexed() {
			return nil
		}
		err := n.adoptPacks(ctx, members, below)
		switch {
		case err == nil:
			done = below
		case !n.store.Indexed():
			return err
		default:
			nextTry = time.Now().Add(time.Since(began)) // so that a silent archive leaves the donors half of the time
			n.archiveFailing.Store(true)
			n.logger.Warn("the archive cannot give the history; asking a peer for it", "error", err)
		}
		return nil
	}
}

func (n *node) adoptPacks(ctx context.Context, members []order.Member, below uint64) error {
	n.oldRecords.Lock()
	defer n.oldRecords.Unlock()
	packs, err := n.trustedPacks(ctx, members)
	held, heldErr := n.store.LastSealed()
	sum, sumErr := n.replica.SavedIDs()
	if err := cmp.Or(err, heldErr, sumErr); err != nil {
		return err
	}
	if i := slices.IndexFunc(packs, func(p *archive.Pack) bool { return p.Last >= below || n.wasGivenUp(p.Last, p.Total) }); i >= 0 {
		packs = packs[:i]
	}
	// What the disk has above its floor would first have to be read back, so the packs must bring more than that.
	if len(packs) == 0 || packs[len(packs)-1].Last <= 2*held-n.store.Floor() || !n.skip(packs[len(packs)-1].Last) {
		packs = nil
	} else {
		n.logger.Info("taking the index of history from the archive", "packs", len(packs), "height", n.skipTo.Load())
	}
	return n.store.Adopt(ctx, packs, sum)
}

// trustedPacks returns those above the floor that this validator has marked, and then those that more others have than could all be liars.
func (n *node) trustedPacks(ctx context.Context, members []order.Member) ([]*archive.Pack, error) {
	after := n.store.Floor()
	packs, err := n.archive.Vouched(ctx, after, []ed25519.PublicKey{n.home.Keys.Signing.Public().(ed25519.PublicKey)}, 1)
	if err != nil {
		return nil, err
	} else if len(packs) > 0 {
		after = packs[len(packs)-1].Last
	}
	var keys []ed25519.PublicKey
	for _, m := range members {
		if len(m.Key) > 0 {
			keys = append(keys, m.Key)
		}
	}
	more, err := n.archive.Vouched(ctx, after, keys, ballot.Liars(len(keys))+1)
	return append(packs, more...), err
}

// wasGivenUp reports whether a sealed height is older than a recovery that went on from below it.
func (n *node) wasGivenUp(height uint64, total record.Total) bool {
	return total.Unix < n.log.RecoveryBefore(height).UnixMilli()
}

// checkFloor fails the store if the node hears of such a recovery only once it has adopted the packs.
func (n *node) checkFloor() error {
	if !n.isSkipping() || n.store.Floor() == 0 {
		return nil
	}
	level, err := n.store.Level(n.store.Floor())
	if err == nil && n.wasGivenUp(level.Height, level.Total) {
		return n.store.Fail(errors.New("it has taken from the archive a history that a recovery gave up"))
	}
	return err
}

// skip stops the hall for the rest of this life, unless it has already reached a height. The next begins above that.
func (n *node) skip(height uint64) bool {
	n.deciding.Lock()
	defer n.deciding.Unlock()
	if n.replica.Height() >= height {
		return false
	}
	n.skipTo.Store(height)
	n.replica.EndedCount() // waits until its last block is in the store
	return true
}

func (n *node) isSkipping() bool { return n.skipTo.Load() > n.replica.Height() }

package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/node/custody"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/node/recovery"
	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/upgrade/legacy"
)

// A Divergence is what an upgrade needs besides, for a network whose log does not replay to the roots that it sealed.
//
// Such a network cannot stop quietly, since it cannot come to another checkpoint. So each operator
// brings the last one up to the last seal, by [replica.Replica.Retrace]. All that follows is as in any upgrade.
type Divergence struct {
	// AcceptLoss allows going on without something that may have been acknowledged.
	AcceptLoss bool
	// Retraced is known once the run has finished.
	Retraced replica.Retraced
}

const (
	// firstRetraced is the earliest format whose log and vote records this program reads as its own.
	firstRetraced = legacy.Format7
	// mostShown is how many of its last blocks a validator shows to those whose logs end earlier.
	mostShown = 10_000
)

// reclaim returns the format of the data, once the best store that the validator has is in use. The error may be [ErrCurrent].
func (r *Run) reclaim(ctx context.Context) (format int, err error) {
	if format, err = home.FormatOf(r.Home.Data()); err != nil {
		return 0, err
	} else if format < firstRetraced || format > home.Format {
		return 0, fmt.Errorf("%s is in format %d, and this program recovers only the formats %d to %d", r.Home.Data(), format, firstRetraced, home.Format)
	} else if (workingCopy{dir: workDir(r.Home)}).isComplete() {
		return format, nil
	}
	if certificate, err := readCertificate(r.Home, r.Folder); err == nil && format == home.Format && r.checkpointHeight() >= certificate.Height() {
		return 0, ErrCurrent
	}
	if aside := asideDir(r.Home, format); exists(aside) {
		return 0, fmt.Errorf("%s has the data from before an earlier recovery; move it to a safe place, and run this again", aside)
	}
	return format, custody.Reclaim(ctx, r.Home, slog.Default())
}

// checkpointHeight returns 0 if the store in use has no checkpoint that can be read.
func (r *Run) checkpointHeight() (height uint64) {
	_ = store.Examine(r.Home.StoreDir(), func(s *store.Store) error {
		reach, err := replica.ReachOf(s)
		height = reach.Checkpoint
		return err
	})
	return height
}

func (r *Run) takePartDiverged(ctx context.Context, work workingCopy) (*Certificate, *Report, error) {
	log, err := work.log()
	if err != nil {
		return nil, nil, err
	}
	stop := r.newStop(log)
	end, err := r.findEnd(ctx, work, stop)
	if err != nil {
		return nil, nil, err
	}
	if err := store.DropUnsealed(vfs.Default, work.path(sourceDir)); err != nil {
		return nil, nil, err
	}
	s, err := store.Open(vfs.Default, work.path(sourceDir))
	if err != nil {
		return nil, nil, err
	}
	defer s.Close()
	converted, err := r.loadCheckpoint(ctx, work, s, end.checkpoint)
	if err != nil {
		return nil, nil, err
	}
	defer converted.store.Close()

	r.Say("Taking again what was sealed after block %d.", end.checkpoint)
	read := func(height uint64) (order.Block, error) { return end.blocks[height], ctx.Err() }
	if r.Divergence.Retraced, err = converted.Retrace(s, read, end.last, end.forgotten); err != nil {
		return nil, nil, err
	}
	if untaken := r.Divergence.Retraced.Untaken; len(untaken) > 0 && !r.Divergence.AcceptLoss {
		return nil, nil, fmt.Errorf("%w: the blocks %v acknowledge requests that this program does not take", recovery.ErrLoss, untaken)
	}
	if err := converted.Finish(rulesStatement()); err != nil {
		return nil, nil, err
	}
	r.Home.Settings.ExcuseForksThrough = max(r.Home.Settings.ExcuseForksThrough, end.givenUp) // It is saved with the consent.
	return r.goOn(ctx, stop, end.plan, converted, end.epoch, converted.Link())
}

// An end is where the log of a diverged network has stopped.
type end struct {
	plan       recovery.Plan
	epoch      *epoch.Epoch
	checkpoint uint64
	blocks     map[uint64]order.Block // from the checkpoint's own to the plan's

	last      store.Level // of the plan's block. It has leaves if it may have been sealed.
	forgotten bool        // blocks may have been sealed that no store has
	givenUp   uint64      // no seal above this height can contradict the one that is to be made; 0 if none can
}

// findEnd copies the store and the log, agrees with the others on the last block, and gives the copy of the store every seal that may have been served.
func (r *Run) findEnd(ctx context.Context, work workingCopy, stop *recovery.Run) (*end, error) {
	s, err := work.openOld(ctx, func() {})
	if err != nil {
		return nil, err
	}
	defer s.Close()
	reach, err := replica.ReachOf(s)
	if err := cmp.Or(err, copyTree(r.Home.LogDir(), stop.Log.Dir)); err != nil {
		return nil, err
	}
	e, from := &end{checkpoint: reach.Checkpoint, blocks: map[uint64]order.Block{}}, max(reach.Checkpoint, 1)
	if first, err := order.FirstBlock(stop.Log); err != nil {
		return nil, err
	} else if first == 0 || first > from {
		return nil, fmt.Errorf("this validator's log does not reach back to block %d, from which its store would go on. %s", from, copyData("another validator"))
	}
	tail, tailErr := order.TailOf(stop.Log, from)
	documents, documentsErr := order.Documents(stop.Log)
	if err := cmp.Or(tailErr, documentsErr); err != nil {
		return nil, err
	}
	if e.epoch = r.Home.Genesis.Epoch(r.Home.Network); len(documents) > 0 {
		if e.epoch, err = epoch.Read(documents[len(documents)-1]); err != nil {
			return nil, err
		}
	}
	shown := maps.Clone(tail)
	maps.DeleteFunc(shown, func(height uint64, _ []byte) bool { return height+mostShown < from+uint64(len(tail)) })
	if err := stop.Post(fileOf("tail", r.Home.Settings.Self), shown); err != nil {
		return nil, err
	}
	if e.plan, err = stop.Plan(ctx); err != nil {
		return nil, err
	}
	e.last.Height = uint64(e.plan.Height)
	tails := slices.Insert(recovery.ReadAll[order.Tail](r.Folder, "tail-*.json"), 0, tail)
	if err := order.ReadClosed(stop.Log, from, e.last.Height, tails, func(b order.Block) { e.blocks[b.Height] = b }); err != nil {
		return nil, fmt.Errorf("%w. %s", err, copyData("another validator"))
	}
	seals := lastSeals{agreement: agreement{Run: r, stop: stop, epoch: e.epoch}, end: e, store: s}
	if err := seals.complete(ctx); err != nil {
		return nil, err
	}
	return e, cmp.Or(stop.Check(ctx, e.plan), s.Flush())
}

func copyData(whose string) string {
	return fmt.Sprintf("Move data/store and data/log to a safe place, put copies of those of %s in their place, and run this again", whose)
}

// loadCheckpoint makes the new store, whose hall is as of the checkpoint of the old.
func (r *Run) loadCheckpoint(ctx context.Context, work workingCopy, s *store.Store, height uint64) (_ *conversion, err error) {
	if work.format < home.Format && height > 0 {
		old := &source{format: work.format, store: s, epoch: r.Home.Genesis.Epoch(r.Home.Network)}
		if err := r.read(ctx, old, work.path(sourceDir)); err != nil {
			return nil, err
		}
		return r.load(ctx, old, work, old.Head)
	}
	archive, archiveErr := r.Home.OpenArchive("upgrade")
	s.Archive = archive // It is only read.
	_, _, err = replica.ReadSealed(ctx, r.Home.Network, r.Home.Genesis, s)
	if err := cmp.Or(archiveErr, err, s.Backup(work.path(storeDir))); err != nil {
		return nil, err
	}
	c := &conversion{from: height}
	if c.store, err = store.Open(vfs.Default, work.path(storeDir)); err != nil {
		return nil, err
	}
	c.store.Archive = archive
	if c.Loader, err = replica.OpenLoader(r.Home.Network, r.Home.Genesis, c.store); err != nil {
		return nil, errors.Join(err, c.store.Close())
	}
	return c, nil
}

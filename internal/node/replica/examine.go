package replica

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
)

// A Reach is how far a store has come. What it lacks is zero.
type Reach struct {
	Checkpoint uint64    // the height from which it would replay the log
	Applied    uint64    // the highest of which it has anything
	At         time.Time // of that block
}

// ReachOf takes a store at its word.
func ReachOf(s *store.Store) (reach Reach, err error) {
	if reach.Applied, err = s.LastApplied(); err != nil {
		return reach, err
	}
	if reach.Applied > 0 {
		level, err := s.Level(reach.Applied)
		if err != nil {
			return reach, err
		}
		reach.At = time.UnixMilli(level.Total.Unix)
	}
	label, err := labelOf(s)
	reach.Checkpoint = label.Height
	return reach, err
}

// labelOf returns that of a store's checkpoint, or zero.
func labelOf(s *store.Store) (Label, error) {
	saved, rows, err := s.OpenState()
	if saved == nil {
		return Label{}, err
	}
	label, err := ReadLabel(saved)
	return label, errors.Join(err, saved.Close(), rows.Close())
}

// CheckStore is [Replica.Scrub] at full speed, for a store that needs no hall.
func CheckStore(ctx context.Context, h *home.Home, s *store.Store) error {
	r, err := checkState(ctx, h, s)
	if err != nil {
		return err
	}
	last, err := s.LastSealed()
	if err == nil {
		err = r.scrubIDs(ctx, context.Context.Err)
	}
	if err == nil {
		err = r.checkRanges(ctx, heightRange{s.Floor(), last})
	}
	if err != nil {
		return err
	}
	return s.ReadAll(ctx.Err)
}

// CheckChanges is [CheckStore] for a store that has passed that before some changes. It takes time in proportion to those, and to the present state.
func CheckChanges(ctx context.Context, h *home.Home, s *store.Store, changes store.Changes) error {
	r, err := checkState(ctx, h, s)
	if err != nil {
		return err
	}
	changedIDs, heights, readErr := s.ReadChanged(ctx, changes)
	sealed, sumErr := r.savedIDs()
	if err := cmp.Or(readErr, sumErr); err != nil {
		return err
	}
	var ranges []heightRange
	for _, height := range heights {
		ranges = append(ranges, heightRange{height - 1, height})
	}
	if err := r.checkRanges(ctx, ranges...); err != nil || 2*changedIDs < sealed.Count {
		return err
	}
	return r.scrubIDs(ctx, context.Context.Err) // That costs about as much as to copy those tables.
}

// checkState returns a replica with no hall, once it has held the store's checkpoint and shelf to their seal.
func checkState(ctx context.Context, h *home.Home, s *store.Store) (*Replica, error) {
	verifier, err := seal.NewVerifier(h.Network, h.Genesis.Seal.Key)
	if err != nil {
		return nil, err
	}
	r := &Replica{Inspector: NewInspector(h.Network, h.Genesis), store: s, verifier: verifier}
	label, err := labelOf(s)
	if err == nil {
		err = r.checkShelf(label)
	}
	return r, cmp.Or(r.scrubState(ctx, context.Context.Err), err)
}

type heightRange struct{ after, through uint64 }

// checkRanges takes half of the cores, since the node may be at work.
func (r *Replica) checkRanges(ctx context.Context, ranges ...heightRange) error {
	const atOnce = 4 // heights, for one core
	jobs, jobsCtx := errgroup.WithContext(ctx)
	jobs.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	for _, heights := range ranges {
		for after := max(heights.after, r.store.Floor()); after < heights.through && jobsCtx.Err() == nil; after += atOnce {
			jobs.Go(func() (err error) {
				defer r.store.Rescue(&err)
				return r.scrubRange(jobsCtx, after, min(after+atOnce, heights.through), thoroughly, context.Context.Err)
			})
		}
	}
	return cmp.Or(jobs.Wait(), ctx.Err())
}

package custody

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/store"
)

// pardonMark is the damage mark of a store that was then found sound.
const pardonMark = "TAKEN-BACK"

// Settle comes before the databases are opened. It sets aside those that have been marked, and
// takes back any store that was set aside, is sound, and has more than the one in use.
func Settle(ctx context.Context, h *home.Home, logger *slog.Logger) error {
	return settle(ctx, h, logger, aside.hasRelapsed)
}

// Reclaim is [Settle] for a network that has diverged. An earlier release took a sound store for damaged if its log did
// not replay, so it also takes back one that has relapsed. All else that was set aside is then kept for good.
func Reclaim(ctx context.Context, h *home.Home, logger *slog.Logger) error {
	if err := settle(ctx, h, logger, func(aside) bool { return false }); err != nil {
		return err
	}
	return KeepDamaged(h)
}

func settle(ctx context.Context, h *home.Home, logger *slog.Logger, isHopeless func(aside) bool) error {
	for _, dir := range databases(h) {
		if err := finishMoves(dir); err != nil {
			return err
		}
	}
	for _, dir := range marked(h) {
		if err := retire(dir); err != nil {
			return err
		}
	}
	for _, a := range asides(h) {
		if !a.isStore {
			continue
		}
		if err := a.reconsider(ctx, h, logger.With("dir", a.dir), isHopeless(a)); err != nil {
			return err
		}
	}
	return nil
}

func (a aside) reconsider(ctx context.Context, h *home.Home, logger *slog.Logger, isHopeless bool) error {
	reach, err := reachOf(a.dir)
	if err != nil {
		logger.Warn("a store that was set aside cannot be taken back", "error", err)
		return nil
	}
	if mark, err := h.Mark(); err != nil {
		return err
	} else if IsGivenUp(reach, mark.Recoveries()) {
		logger.Warn("a store that was set aside has results that a recovery gave up; it is kept for good", "in", a.keptDir())
		return a.keep()
	}
	inUse, _ := reachOf(h.StoreDir()) // What cannot be read is worth nothing.
	if !hasMore(reach, inUse) || isHopeless {
		return nil
	}
	logger.Info("reading all of a store that was set aside, to take it back if it is sound")
	if err := store.Examine(a.dir, func(s *store.Store) error { return replica.CheckStore(ctx, h, s) }); err != nil {
		logger.Warn("a store that was set aside is not taken back", "error", err)
		return ctx.Err()
	}
	logger.Info("the store that was set aside is sound, and is taken back", "height", reach.Applied)
	return a.takeBack(h)
}

// takeBack lifts the mark last, so after a crash at any step the next start does it all again.
func (a aside) takeBack(h *home.Home) error {
	dir := h.StoreDir()
	if err := unlessMissing(SetStoreAside(h)); err != nil {
		return err
	}
	if err := reinstate(a.dir, dir); err != nil {
		return err
	}
	return unlessMissing(move(filepath.Join(dir, damageMark), filepath.Join(dir, pardonMark)))
}

func unlessMissing(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// hasRelapsed reports whether a store was taken back, and then failed in the very same way. Its fault is one that only running shows.
func (a aside) hasRelapsed() bool {
	before, err := os.ReadFile(filepath.Join(a.dir, pardonMark))
	now, _ := os.ReadFile(filepath.Join(a.dir, damageMark)) // Without one, they differ.
	return err == nil && bytes.Equal(before, now)
}

func reachOf(dir string) (reach replica.Reach, err error) {
	err = store.Examine(dir, func(s *store.Store) (err error) {
		reach, err = replica.ReachOf(s)
		return err
	})
	return reach, err
}

// hasMore goes by the checkpoint first, since without one no history can be run from.
func hasMore(a, b replica.Reach) bool {
	return cmp.Or(cmp.Compare(a.Checkpoint, b.Checkpoint), cmp.Compare(a.Applied, b.Applied)) > 0
}

// IsGivenUp reports whether a store has a block that was made before some recovery, and above where that went on from.
func IsGivenUp(reach replica.Reach, recoveries []order.Recovery) bool {
	return slices.ContainsFunc(recoveries, func(r order.Recovery) bool {
		return !r.Planned && reach.Applied > uint64(r.Height) && reach.At.Before(r.Time.Truncate(time.Millisecond))
	})
}

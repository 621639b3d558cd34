package custody

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/store"
)

// ErrRebuilding is why there is no backup of data that is being replaced.
var ErrRebuilding = errors.New("its data was damaged, and has not been rebuilt yet")

// NotWhole refuses a backup, for a reason.
func NotWhole(reason error) error {
	return fmt.Errorf("nothing was saved, since this data would not restore: %w\nBack it up once the node is running and has caught up. For the keys and settings alone, give --no-data and another file", reason)
}

// BackUpClosed is [BackUp] for a validator whose own databases are closed.
func BackUpClosed(ctx context.Context, h *home.Home, w io.Writer) error {
	if Copies(h) > 0 || len(marked(h)) > 0 {
		return NotWhole(ErrRebuilding)
	}
	return BackUp(ctx, h, h, w)
}

// BackUpHalted is for a node that will rebuild nothing more. What it has set aside is no bar, unless that has more than its store.
func BackUpHalted(ctx context.Context, h *home.Home, w io.Writer) error {
	inUse, _ := reachOf(h.StoreDir()) // BackUp says why it cannot be read.
	for _, a := range asides(h) {
		if !a.isStore {
			continue
		}
		if reach, err := reachOf(a.dir); err == nil && hasMore(reach, inUse) {
			return fmt.Errorf("nothing was saved, since %s has more than the store in use; copy all of %s instead", a.dir, h.Dir)
		}
	}
	return BackUp(ctx, h, h, w)
}

// BackUp writes a backup of a validator, with the data of a directory that is still.
// It writes nothing unless a network could be recovered from that data alone.
func BackUp(ctx context.Context, h, still *home.Home, w io.Writer) error {
	if err := still.MatchFormat(); err != nil {
		return err
	}
	if err := checkWhole(ctx, h, still); err != nil {
		return NotWhole(err)
	}
	return h.Archive(w, still.Data())
}

func checkWhole(ctx context.Context, h, still *home.Home) error {
	base, head, err := order.Examine(ctx, still.LogDir())
	if err != nil {
		return err
	}
	return store.Examine(still.StoreDir(), func(s *store.Store) error {
		switch reach, err := replica.ReachOf(s); {
		case err != nil:
			return err
		case head == 0:
			return errors.New("its log has no block")
		case base > reach.Checkpoint+1:
			return fmt.Errorf("its store would go on from block %d, and its log begins at block %d", reach.Checkpoint+1, base)
		case head < reach.Applied:
			return fmt.Errorf("its store has come to block %d, and its log ends at block %d", reach.Applied, head)
		case reach.Checkpoint == 0 && h.Genesis.Version < home.Version:
			return errors.New("it has no checkpoint, and its log began under earlier rules")
		}
		return replica.CheckStore(ctx, h, s)
	})
}

package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"

	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/store"
)

var errNoStore = errors.New("no validator that takes part has a sound store from which the logs could be replayed, so no node could answer; " +
	"restore a backup at one of them, and start again in a new folder")

// A footing is where a validator could replay from. It is not signed, since it only spares the operators a recovery that would be of no use.
type footing struct {
	Checkpoint uint64 `json:"checkpoint"`  // 0 if it has no sound one
	FirstBlock uint64 `json:"first_block"` // 0 if its log is empty
}

func footingFile(member int) string { return fmt.Sprintf("store-%d.json", member) }

func (r *Run) postFooting(ctx context.Context) error {
	first, err := order.FirstBlock(r.Log)
	if err != nil {
		return err
	}
	own := footing{FirstBlock: first}
	err = store.Examine(r.Home.StoreDir(), func(s *store.Store) error {
		reach, err := replica.ReachOf(s)
		own.Checkpoint = reach.Checkpoint
		return cmp.Or(err, replica.CheckStore(ctx, r.Home, s))
	})
	if ctx.Err() != nil {
		return ctx.Err()
	} else if err != nil {
		slog.Warn("this validator's store is not sound", "error", err)
		own.Checkpoint = 0
	}
	return r.Post(footingFile(r.Log.Self), own)
}

func (r *Run) checkSomeStore(plan order.Draft) error {
	newest, first := uint64(0), uint64(math.MaxUint64)
	for _, h := range plan.Holdings {
		f, err := Read[footing](filepath.Join(r.Folder, footingFile(h.Member)))
		if err != nil {
			return nil // It may have one.
		}
		if f.Checkpoint <= uint64(plan.Height) {
			newest = max(newest, f.Checkpoint)
		}
		if f.FirstBlock > 0 {
			first = min(first, f.FirstBlock)
		}
	}
	if plan.Height > 0 && first > newest+1 || newest == 0 && r.Home.Genesis.Version < home.Version {
		return errNoStore
	}
	return nil
}

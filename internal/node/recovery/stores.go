package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"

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

// checkSomeStore requires logs that run without a gap from a sound store to the newest block.
func (r *Run) checkSomeStore(plan order.Draft) error {
	var reached uint64
	var logs []stretch
	for _, h := range plan.Holdings {
		f, err := Read[footing](filepath.Join(r.Folder, footingFile(h.Member)))
		if err != nil {
			return nil // It may have one.
		}
		if f.Checkpoint <= uint64(plan.Height) {
			reached = max(reached, f.Checkpoint)
		}
		if f.FirstBlock > 0 {
			logs = append(logs, stretch{h.Member, f.FirstBlock, uint64(h.Height)})
		}
	}
	if reached == 0 && r.Home.Genesis.Version < home.Version {
		return errNoStore
	}
	slices.SortStableFunc(logs, func(a, b stretch) int { return cmp.Compare(a.first, b.first) })
	for ; len(logs) > 0 && logs[0].first <= reached+1; logs = logs[1:] {
		reached = max(reached, logs[0].last)
	}
	switch {
	case plan.Height > 0 && reached == 0:
		return errNoStore
	case len(logs) > 0:
		return gapBefore(logs, reached)
	}
	return nil
}

// A stretch is the blocks that one validator's log has.
type stretch struct {
	member      int
	first, last uint64
}

func gapBefore(beyond []stretch, reached uint64) error {
	var members []int
	for _, log := range beyond {
		members = append(members, log.member)
	}
	return fmt.Errorf("nobody who takes part has blocks %d to %d, or a sound store from after them, so no node could answer. "+
		"Bring a newer disk or backup, and start again in a new folder.\n"+
		"If there is none, all results after block %d are lost: first move data/log aside at validators %v, and then give --accept-loss",
		reached+1, beyond[0].first-1, reached, members)
}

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

// A disk is what one validator has to replay from.
type disk struct {
	footing
	member    int
	lastBlock uint64
}

// disks are in the order of their first blocks.
type disks []disk

// reachFrom returns the last block to which the logs lead, without a gap, from a height.
func (all disks) reachFrom(height uint64) uint64 {
	for _, d := range all {
		if d.FirstBlock <= height+1 {
			height = max(height, d.lastBlock)
		}
	}
	return height
}

// checkSomeStore requires a node that could replay up to the newest block. Its own log must begin by its store's
// checkpoint and get there, since a log moves only block by block, or by a snapshot from such a node.
func (r *Run) checkSomeStore(plan order.Draft) error {
	var all, stores disks
	for _, h := range plan.Holdings {
		f, err := Read[footing](filepath.Join(r.Folder, footingFile(h.Member)))
		if err != nil {
			return nil // It may have one.
		}
		d := disk{f, h.Member, uint64(h.Height)}
		all = append(all, d)
		if f.Checkpoint <= uint64(plan.Height) && (f.Checkpoint > 0 || r.Home.Genesis.Version >= home.Version) {
			stores = append(stores, d)
		}
	}
	slices.SortStableFunc(all, func(a, b disk) int { return cmp.Compare(a.FirstBlock, b.FirstBlock) })
	var reached uint64
	for _, d := range stores {
		if end := all.reachFrom(d.lastBlock); d.FirstBlock <= d.Checkpoint+1 && end >= d.Checkpoint {
			reached = max(reached, end)
		}
	}
	beyond := slices.DeleteFunc(slices.Clone(all), func(d disk) bool { return d.lastBlock <= reached })
	if len(beyond) == 0 && len(stores) > 0 {
		return nil
	}
	return cmp.Or(fitTogether(stores, beyond), gapBefore(beyond, reached))
}

// fitTogether names a store and another validator's log that would be of use on one disk.
func fitTogether(stores, logs disks) error {
	for _, sound := range stores {
		for _, log := range logs {
			if log.FirstBlock <= sound.Checkpoint+1 && sound.Checkpoint <= log.lastBlock {
				return fmt.Errorf("validator %d has a sound store, and validator %d the log that follows it, but neither could answer alone. "+
					"Move data/log aside at validator %[1]d, put a copy of validator %[2]d's in its place, and start again in a new folder", sound.member, log.member)
			}
		}
	}
	return nil
}

func gapBefore(beyond disks, reached uint64) error {
	if reached == 0 {
		return errNoStore
	}
	var members []int
	for _, d := range beyond {
		members = append(members, d.member)
	}
	return fmt.Errorf("nobody who takes part has blocks %d to %d, or a sound store from after them, so no node could answer. "+
		"Bring a newer disk or backup, and start again in a new folder.\n"+
		"If there is none, all results after block %d are lost: first move data/log aside at validators %v, and then give --accept-loss",
		reached+1, beyond[0].FirstBlock-1, reached, members)
}

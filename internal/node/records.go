package node

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store"
)

// coldRecords returns where the operator wants old vote records, or nil if they are to be dropped.
func (n *node) coldRecords() *store.Cold {
	if n.home.Settings.ColdRecords == "" {
		return nil
	}
	return &store.Cold{FS: vfs.Default, Dir: n.home.Settings.ColdRecords}
}

// retireRecords drops or moves the vote records that are older than the operator wants to keep
// here. While cold storage fails they stay, so that nothing is lost to a disk that is away.
func (n *node) retireRecords(ctx context.Context) error {
	_, keep := n.home.Settings.Retention()
	for cold := n.coldRecords(); ctx.Err() == nil; sleep(ctx, max(time.Second, min(keep/10, time.Hour))) {
		before := time.UnixMilli(n.replica.Now().Unix).Add(-keep)
		var err error
		if cold == nil {
			err = n.store.ExpireRecords(before)
		}
		for more := cold != nil; more && err == nil; {
			more, err = n.store.MoveRecords(ctx, before, *cold)
		}
		if err != nil && ctx.Err() == nil {
			n.logger.Warn("old vote records cannot be moved or dropped, so they are kept", "error", err)
		}
	}
	return ctx.Err()
}

// retireGrounds drops the grounds of this validator's votes once no hearing can ask for them.
func (n *node) retireGrounds(ctx context.Context) error {
	for ; ctx.Err() == nil; sleep(ctx, time.Minute) {
		n.notebook.Prune(func(first, last record.HearingID) (over bool) {
			n.replica.Read(func(h *hall.Hall) { over = h.HearingsOver(first, last) })
			return over
		})
	}
	return ctx.Err()
}

package node

import (
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store"
)

// coldRecords returns where the operator wants old vote records, or nil if they are to be dropped.
func coldRecords(h *home.Home) *store.Cold {
	if h.Settings.ColdRecords == "" {
		return nil
	}
	return store.NewCold(vfs.Default, h.Settings.ColdRecords, fmt.Sprintf("%.8s-%d", h.Network.String(), h.Settings.Self))
}

// coldUntil returns the date from which cold storage wants vote records: where it ends, or the
// earliest if that cannot be told. An archive wants them all. It is zero if there is neither.
func (n *node) coldUntil() time.Time {
	if n.archive != nil {
		return time.UnixMilli(0)
	} else if n.cold == nil {
		return time.Time{}
	}
	encoded, _ := n.cold.Last()
	if last, _, err := dossier.Decode(encoded); err == nil {
		return time.UnixMilli(last.Ended.Unix)
	}
	return time.UnixMilli(0)
}

// recordsSought returns for how long to ask again for the vote records that a snapshot came without.
func (n *node) recordsSought() time.Duration {
	_, keep := n.home.Settings.Retention()
	if n.cold == nil && n.archive == nil {
		return keep
	}
	return max(keep, home.DefaultKeepRecords)
}

// retireRecords drops or moves the vote records that are older than the operator wants to keep
// here. While cold storage fails they stay, so that nothing is lost to a disk that is away.
func (n *node) retireRecords(ctx context.Context) error {
	_, keep := n.home.Settings.Retention()
	for cold := n.cold; ctx.Err() == nil; sleep(ctx, max(time.Second, min(keep/10, time.Hour))) {
		if n.lacksHistory() {
			continue
		}
		before := time.UnixMilli(n.replica.Now().Unix).Add(-keep)
		var err error
		if cold == nil {
			err = n.store.ExpireRecords(before)
		}
		for more := cold != nil; more && err == nil; {
			n.oldRecords.Lock()
			more, err = n.store.MoveRecords(ctx, before, cold)
			n.oldRecords.Unlock()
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

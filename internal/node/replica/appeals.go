package replica

import (
	"crypto/ed25519"
	"slices"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/node/outbox"
	"github.com/tallyhall/tallyhall/internal/record"
)

// IsOfAppeals reports whether a batch has appeals and nothing else, as those have that an outbox demands.
func IsOfAppeals(b *record.Batch) bool {
	return len(b.Requests) > 0 && b.Len() == len(b.Requests) && !slices.ContainsFunc(b.Requests, func(r record.Request) bool { return r.Kind != record.Appeal })
}

// ForeseeAppeals returns this validator's duties in the appeals of an entry that is on its way to a block at some height.
// It reports whether the hall could tell the seats of any. If not, it may after another block.
//
// A validator can flood anything, so there is no duty unless the log would take both the entry and the appeal.
// The signatures come last, since most validators have no seat.
func (r *Replica) ForeseeAppeals(entry []byte, height uint64) (all []kernel.Duty, told bool) {
	batch, err := record.Peek(entry)
	if err != nil || !IsOfAppeals(batch) || !outbox.Counts(batch, height) {
		return nil, false
	}
	for i := range batch.Requests {
		appeal := &batch.Requests[i]
		var duties []kernel.Duty
		var key ed25519.PublicKey
		r.Read(func(h *hall.Hall) {
			if h.HasNoSeatIn(appeal) {
				told = true
			} else if duties, key = h.ForeseeAppeal(appeal); key != nil {
				told = true
			}
		})
		if len(duties) > 0 && !appeal.SignedBy(r.network, key) {
			return nil, true
		}
		all = append(all, duties...)
	}
	if len(all) > 0 && r.Check(entry) != nil {
		return nil, true
	}
	return all, told
}

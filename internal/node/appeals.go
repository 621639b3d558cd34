package node

import (
	"context"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/record"
)

// weedAppeals keeps appeals that can no longer be filed from holding up those that can. Only filed
// ones keep windows open, so a flood of copies, or of appeals that expire as they wait, would keep none.
func (n *node) weedAppeals(ctx context.Context) {
	const rest = 200 * time.Millisecond
	for ; ctx.Err() == nil; sleep(ctx, rest) {
		n.log.Weed(func(entry []byte) bool {
			batch, err := record.Peek(entry)
			return err != nil || !slices.ContainsFunc(batch.Requests, n.wouldFile)
		})
	}
}

func (n *node) wouldFile(appeal record.Request) (would bool) {
	n.replica.Read(func(h *hall.Hall) { would = h.Waste(&appeal) == 0 && h.Vet(&appeal) == nil })
	return would
}

// maxFlooded bounds the entries that wait to be looked at, and those that are remembered as having been.
const maxFlooded = 256

// demand implements [outbox.Config.Demand].
func (n *node) demand(entry []byte) error {
	n.onFlooded(entry)
	return n.log.Demand(entry)
}

// onFlooded implements [order.Config.Demanded]. An entry that finds no room loses only its head start.
func (n *node) onFlooded(entry []byte) {
	select {
	case n.flooded <- entry:
	default:
	}
}

// onAppealsProposed is for those that went straight to a proposer, or whose demands came before this node could tell their draws.
func (n *node) onAppealsProposed(block *replica.Block) {
	for i, batch := range block.Batches {
		if replica.IsOfAppeals(batch.Batch) {
			n.onFlooded(block.Entries[i])
		}
	}
}

// foreseeAppeals has this validator's judge begin on the appeals in which it is about to have a seat.
func (n *node) foreseeAppeals(ctx context.Context) {
	foreseen, _ := simplelru.NewLRU[record.Digest, struct{}](maxFlooded, nil) // The size is positive.
	for {
		select {
		case entry := <-n.flooded:
			id := sha256.Sum256(entry)
			if foreseen.Contains(id) || n.working.Load() == nil {
				continue
			}
			duties, told := n.replica.ForeseeAppeals(entry, n.log.Head()+2) // Its sender may be a block ahead.
			if told {
				foreseen.Add(id, struct{}{})
			}
			n.metrics.earlyAppeals.Add(float64(len(duties)))
			n.foresee(duties)
		case <-ctx.Done():
			return
		}
	}
}

package node

import (
	"context"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// sealsAhead may wait for the hall to look at their draws.
const sealsAhead = 4

// followSeals acts on the seals that come ahead of the log, whether this node has combined them or a peer has passed them on.
func (n *node) followSeals(ctx context.Context) error {
	for {
		select {
		case <-n.replica.EarlyNews():
		case <-ctx.Done():
			return ctx.Err()
		}
		for _, s := range n.replica.EarlySeals() {
			n.log.Flood(s.Height, s.Bytes())
			n.metrics.earlySeals.Inc()
			select {
			case n.drawing <- s:
			default: // The hall is behind, and will have the seal from the log.
			}
		}
	}
}

// foreseeDraws has this validator begin on the seats that a seal gives it. It belongs to the goroutine that applies blocks.
func (n *node) foreseeDraws(s seal.SignedRoot) {
	var duties []kernel.Duty
	n.replica.Read(func(h *hall.Hall) { duties = h.ForeseeDraws(s.Height, s.Signature.Seed()) })
	n.foresee(duties)
}

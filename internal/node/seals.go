package node

import "context"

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
		}
	}
}

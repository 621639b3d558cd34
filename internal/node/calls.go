package node

import (
	"context"
	"time"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

const (
	maxPurposeBytes = 32
	purposePatience = 3 * time.Second
)

// What a peer calls for is its first frame.
const (
	callSnapshot = "snapshot"
	callCompare  = "compare"
	callKeeper   = "keeper"
	callReport   = "report"

	callTranscripts = "transcripts"
)

// answerCall serves a link that a peer opened.
func (n *node) answerCall(peer *mesh.Link) {
	purpose, err := peer.Read(maxPurposeBytes, purposePatience)
	switch {
	case err != nil:
	case string(purpose) == callSnapshot:
		n.donate(peer)
	case string(purpose) == callReport:
		n.giveReport(peer)
	case string(purpose) == callTranscripts && n.donor.Load() != nil:
		n.transcripts.Serve(peer.Context(), peer)
	case string(purpose) == callKeeper && n.working.Load() != nil:
		n.keeper.Serve(peer.Context(), peer)
	case string(purpose) == callCompare && n.donor.Load() != nil && n.comparisons.allow(peer.Member): // It has a donor once it has its log.
		n.hearSeals(peer)
		n.showSeals(peer)
	}
}

// answerLeaver takes the statements of a validator that has left.
func (n *node) answerLeaver(peer *mesh.Link) {
	if n.working.Load() != nil {
		n.keeper.Inherit(peer.Context(), peer)
	}
}

func (n *node) call(ctx context.Context, member int, purpose string) (*mesh.Link, error) {
	link, err := n.log.Call(ctx, member)
	if err != nil {
		return nil, err
	}
	if err := link.Write([]byte(purpose)); err != nil {
		link.Close()
		return nil, err
	}
	return link, nil
}

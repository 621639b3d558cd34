package order

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestAProposalAndItsOutlineGoOnceToAPeerThatIsAHeightBehind(t *testing.T) {
	virtual.Parallel(t, func(t *testing.T) {
		n := newBusyNetwork(t, func(*Config) {})
		g, behind := n.nodes[0].gossip, &peer{}
		n.await("a streamed proposal", func() bool {
			g.mu.Lock()
			defer g.mu.Unlock()
			if len(g.open.opening) < 2 {
				return false
			}
			for _, step := range []struct{ heights, frames int64 }{{2, 0}, {1, 2}, {1, 0}} {
				behind.at.height = g.at.height - step.heights
				if frames := g.dueEarly(behind); int64(len(frames)) != step.frames {
					t.Errorf("a peer that is %d behind is sent %d frames, not %d", step.heights, len(frames), step.frames)
				}
			}
			return true
		})
	})
}

// Its sender will not send it again.
func TestAProposalThatCameAHeightEarlyIsTakenUpOnceTheLastBlockIsDecided(t *testing.T) {
	for name, signer := range map[string]int64{"genuine": turnB, "forged": turnC} {
		virtual.RunParallel(t, name, func(t *testing.T) {
			s := newScript(t)
			x := s.propose(0, "x")
			next := types.NewProposal(2, 0, -1, x)
			next.Signature = ed25519.Sign(s.member(signer).Key, types.ProposalSignBytes(s.state.ChainID, next.ToProto()))
			s.must(s.gossipLink().Write(newFrame(kindProposal, position{height: 2}, encode(next.ToProto()))))
			time.Sleep(time.Millisecond)
			s.hear(0, precommit, x, turnL, turnB, turnC)
			time.Sleep(time.Millisecond)
			taken, banned := s.victim.consensus.GetRoundState().Proposal != nil, len(s.banned) > 0
			if genuine := signer == turnB; s.victim.Head() != 1 || taken != genuine || banned == genuine {
				t.Errorf("after %d blocks, the proposal is taken: %t, and its sender banned: %t", s.victim.Head(), taken, banned)
			}
		})
	}
}

package order

import (
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
)

// A first round's timeout must allow for a proposer that gathers for as long as it may, which is most of a second in a large network.
// A proposer that has stopped since it was asked whether it is there would cost all of that, and so would one that is still catching up.
// So a node whose proposal is overdue asks again, and stops waiting unless the proposer answers that it has reached this height.
//
// Only what comes on the node's own link to the proposer counts. Faulty relays can withhold a stream, but that merely prompts the question.

// watchedRounds is for how many rounds that holds. Later ones keep their timeouts, so a network that misjudges every proposer still decides.
const watchedRounds = 2

// watchProposer returns once a round's proposal has come, or its proposer has answered, or has been passed over.
func (c *txForwarder) watchProposer(at position) {
	way, limit := c.routeAt(at.height, at.turn()), leastTimeout+2*c.progress.get().voting
	for quiet := at.round > 0 || !c.gossip.missesStream(at.height); ; quiet = true {
		if way == nil || quiet && !sleep(c.ctx, limit/2) {
			return
		}
		stirred, awaited := c.gossip.awaitsProposal(at)
		if !awaited {
			return
		} else if time.Since(stirred) >= limit/2 {
			break
		}
	}
	asked := time.Now()
	for range 2 { // Its first answer may come just before it gets the last block.
		if !way.owesAnswer() {
			way.ask(position{})
		}
		if !sleep(c.ctx, limit/2) || way.hasAnswered(asked, at.height) {
			return
		}
		if _, awaited := c.gossip.awaitsProposal(at); !awaited {
			return
		}
	}
	timeOut(c.consensus, at, cstypes.RoundStepPropose)
}

// missesStream reports whether the last block came as a stream, and none has begun for this height. It should have by now.
func (g *gossip) missesStream(height int64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	last := g.streams.at(height - 1)
	return last != nil && last.outline != nil && g.streams.at(height) == nil
}

// awaitsProposal also returns when a chunk of that proposal's stream last came.
func (g *gossip) awaitsProposal(at position) (stirred time.Time, awaited bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.spreadAt(at).stirred, g.at == at && g.open.blocks[at.round] == nil
}

// hasAnswered reports whether a member has said, since some time, that it has reached a height.
func (r *route) hasAnswered(since time.Time, height int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.answered.Before(since) && r.stand.height >= height
}

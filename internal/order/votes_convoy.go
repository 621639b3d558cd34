package order

import (
	"sync"

	"github.com/cometbft/cometbft/types"
)

// Consensus takes each vote from a queue, notes it, counts it, describes it for a debug line and tells its listeners.
// Only the counting matters for a vote that leaves its step short of a majority, and the rest costs three times as much.
//
// So such votes travel as a convoy. Only one of them goes through the queue. When consensus comes to note that one, the notebook first
// notes the others and adds them to consensus's own sets, which check each as usual. The votes that make a majority follow one by one.
// A replay takes every vote from the notes, and comes to the same state.

// convoys are those whose last vote is in consensus's queue. They are safe for concurrent use.
type convoys struct {
	mu    sync.Mutex
	ahead map[*types.Vote][]*types.Vote
}

// form returns the vote that is to be queued for some, which are at least one.
func (c *convoys) form(votes []*types.Vote) (last *types.Vote) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ahead == nil {
		c.ahead = map[*types.Vote][]*types.Vote{}
	}
	last = votes[len(votes)-1]
	c.ahead[last] = votes[:len(votes)-1]
	return last
}

// take returns the votes that travel ahead of one, once.
func (c *convoys) take(last *types.Vote) []*types.Vote {
	c.mu.Lock()
	defer c.mu.Unlock()
	votes := c.ahead[last]
	delete(c.ahead, last)
	return votes
}

// onlyCounts reports whether consensus would do nothing but count a vote that has just been cached, as its validator's first in a step.
//
// Every vote that consensus has counted or queued is in the turnout, but for this node's own, which may come at any time.
// A vote under this node's key is never only counted, since the signer must hear of it. The caller holds mu.
func (g *gossip) onlyCounts(v *types.Vote) bool {
	const own = 1
	r := g.chain.at(v.Height)
	return g.open.turnout[slotOf(v).slot]+own < r.supermajority() && !g.isOwn(v)
}

package order

import (
	"sync"
	"time"

	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// A sieve gathers the new votes that peers pass on, and checks them in groups, at under half the cost.
//
// Votes come in waves, so it rests between groups. A packet then carries many, and a peer has time to
// show that it has them already. What one peer can queue at a height is bounded by [gossip.noteHeld].
type sieve struct {
	wake chan struct{}
	// passing is held while checked votes go to the shelf and to consensus, so that
	// both take the same one from a validator that has cast two.
	passing sync.Mutex

	mu      sync.Mutex
	waiting []brought
}

// brought are the new votes of one frame.
type brought struct {
	votes []*types.Vote
	by    *mesh.Link
}

// restAmong is the least time between groups, among so many validators.
func restAmong(validators int) time.Duration {
	return time.Millisecond + time.Duration(validators)*25*time.Microsecond
}

func (s *sieve) add(b brought) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting = append(s.waiting, b)
}

// take empties the sieve, and returns the votes that are not from before a height, with the link that brought each.
func (s *sieve) take(height int64) (votes []*types.Vote, links []*mesh.Link) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range s.waiting {
		for _, v := range b.votes {
			if v.Height >= height {
				votes, links = append(votes, v), append(links, b.by)
			}
		}
	}
	s.waiting = s.waiting[:0]
	return votes, links
}

// admitVotes reports news only if all of a frame's votes are new, so that repeats are paid for.
//
// A vote that has been noted is never new again. So those ahead of any junk in a frame go on
// all the same, or a liar could keep a node from ever counting them.
func (g *gossip) admitVotes(p *peer, f frame) (news bool, err error) {
	packed, err := votesIn(f)
	if err != nil {
		return false, err
	}
	votes, err := g.noteVotes(p, packed)
	if len(votes) == 0 {
		return false, err
	}
	defer signal(g.sieve.wake)
	if f.kind() == kindVote { // Most likely the peer's own, and in a small network those decide the block.
		return true, g.addVote(votes[0])
	}
	g.sieve.add(brought{votes, p.link})
	return len(votes) == len(packed), err
}

// noteVotes records that p holds the votes of a frame, and returns those that are new and timely, up to any junk.
func (g *gossip) noteVotes(p *peer, packed []packedVote) (votes []*types.Vote, _ error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.isTimely(kindVote, packed[0].at) {
		return nil, nil
	}
	r, recovered := g.chain.at(g.at.height), g.chain.recoveries()
	for i := range packed {
		fresh, err := g.noteHeld(p, g.idOfVote(packed[i]))
		if err != nil {
			return votes, err
		} else if !fresh {
			continue
		}
		v, err := r.unpackVote(&packed[i])
		if err != nil {
			return votes, err
		}
		if !recovered.void(v.Height, v.Timestamp) { // If it is, its sender may have taken no part in the recovery.
			votes = append(votes, v)
		}
	}
	return votes, nil
}

func (g *gossip) addVote(v *types.Vote) error {
	if !g.checked.check(g.chain, v)[0] {
		return errForged
	}
	g.pass(v)
	return nil
}

// sift runs the sieve. After each group it also sends whatever else has been shelved without haste.
func (g *gossip) sift() {
	for {
		select {
		case <-g.ctx.Done():
			return
		case <-g.sieve.wake:
		}
		next := time.Now().Add(restAmong(g.chain.latest().size()))
		g.siftGroup(g.sieve.take(g.progress.get().height))
		g.announce()
		time.Sleep(time.Until(next))
	}
}

func (g *gossip) siftGroup(votes []*types.Vote, links []*mesh.Link) {
	good := make([]*types.Vote, 0, len(votes))
	for i, genuine := range g.checked.check(g.chain, votes...) {
		if genuine {
			good = append(good, votes[i])
		} else {
			g.conduct.judge(links[i], errForged)
			links[i].Close()
		}
	}
	g.pass(good...)
}

// pass gives checked votes to consensus. Each validator's first in a step is shelved
// at once, so that peers do not wait while consensus syncs its disk or checks a block.
func (g *gossip) pass(votes ...*types.Vote) {
	g.sieve.passing.Lock()
	defer g.sieve.passing.Unlock()
	g.shelveFirsts(votes)
	for _, v := range votes {
		_, _ = g.consensus.AddVote(v, fromPeer) // It only queues the vote.
	}
}

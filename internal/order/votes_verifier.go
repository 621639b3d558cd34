package order

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// spareAfter is how many votes for one choice are checked beyond a supermajority, before the rest are spare.
const spareAfter = 8

// A voteVerifier gathers the new votes that peers pass on, and checks them in groups, at about half the cost.
//
// Votes come in waves, so it rests between groups. A packet then carries many, and a peer has time to
// show that it has them already. What one peer can queue at a height is bounded by [gossip.noteHeld].
//
// A first round's last third of votes for one choice tell nobody anything, since this node has passed on a majority. They wait,
// and most often the height ends first. A peer does need them if some validator has voted twice, so after any sign of that none waits.
type voteVerifier struct {
	wake  chan struct{}
	haste haste
	wary  atomic.Bool // this run has seen a forged vote, or two for one step

	mu      sync.Mutex
	waiting []brought
	taken   map[voteHead]int
}

func newVoteVerifier(h haste) *voteVerifier {
	return &voteVerifier{wake: make(chan struct{}, 1), haste: h, taken: map[voteHead]int{}}
}

// brought are the new votes of one frame.
type brought struct {
	voteHead
	votes []*types.Vote
	by    *mesh.Link
	when  time.Time
}

// restAmong is the least time between groups, among so many validators.
func (s *voteVerifier) restAmong(validators int) time.Duration {
	if s.haste == keptBack { // It sends no packets, and everybody waits for it.
		return time.Millisecond
	}
	return time.Millisecond + time.Duration(validators)*25*time.Microsecond
}

func (s *voteVerifier) add(b brought) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting = append(s.waiting, b)
}

func (s *voteVerifier) beWary() {
	s.wary.Store(true)
	signal(s.wake)
}

// take returns the votes that are due, with the link that brought each, and reports whether any are left.
func (s *voteVerifier) take(now moment, supermajority int) (votes []*types.Vote, links []*mesh.Link, left bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.taken, func(head voteHead, _ int) bool { return head.at.height < now.height })
	sparing, longAgo := now.round == 0 && !s.wary.Load(), time.Now().Add(-now.spareWait())
	s.waiting = slices.DeleteFunc(s.waiting, func(b brought) bool {
		switch {
		case b.at.height < now.height:
		case sparing && s.taken[b.voteHead] >= supermajority+spareAfter && b.when.After(longAgo):
			return false
		default:
			s.taken[b.voteHead] += len(b.votes)
			votes, links = append(votes, b.votes...), append(links, slices.Repeat([]*mesh.Link{b.by}, len(b.votes))...)
		}
		return true
	})
	return votes, links, len(s.waiting) > 0
}

// spareWait is longer than it usually takes to get from a polka to a commit.
func (m moment) spareWait() time.Duration { return m.proposeLimit / 2 }

// admitVotes reports news only if all of a frame's votes are new, so that repeats are paid for.
//
// A vote that has been noted is never new again. So those ahead of any junk in a frame go on
// all the same, or a liar could keep a node from ever counting them.
func (g *gossip) admitVotes(p *peer, f frame) (news bool, err error) {
	packed, err := votesIn(f, p.packed)
	if err != nil {
		return false, err
	}
	p.packed = packed
	votes, err := g.noteVotes(p, packed)
	if len(votes) == 0 {
		return false, err
	}
	defer signal(g.voteVerifier.wake)
	if f.kind() == kindVote { // Most likely the peer's own, and in a small network those decide the block.
		return true, g.addVote(votes[0])
	}
	g.voteVerifier.add(brought{packed[0].voteHead, votes, p.link, time.Now()})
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
		v, err := r.unpackVote(packed[i])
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
	g.pass(atOnce, v)
	return nil
}

// verifyVotes runs a verifier. After each group it also sends whatever else has been cached without haste.
func (g *gossip) verifyVotes(s *voteVerifier) {
	for spare := time.NewTimer(0); ; {
		select {
		case <-g.ctx.Done():
			return
		case <-s.wake:
		case <-spare.C:
		}
		now := g.progress.get()
		r := g.chain.at(now.height)
		next := time.Now().Add(s.restAmong(r.size()))
		votes, links, left := s.take(now, r.supermajority())
		if left {
			spare.Reset(now.spareWait())
		}
		g.siftGroup(s.haste, votes, links)
		if s.haste == atOnce {
			g.announce()
		}
		time.Sleep(time.Until(next))
	}
}

func (g *gossip) siftGroup(when haste, votes []*types.Vote, links []*mesh.Link) {
	good := make([]*types.Vote, 0, len(votes))
	for i, genuine := range g.checked.check(g.chain, votes...) {
		if genuine {
			good = append(good, votes[i])
		} else {
			g.conduct.judge(links[i], errForged)
			links[i].Close()
			g.voteVerifier.beWary()
		}
	}
	g.pass(when, good...)
}

// pass gives checked votes to consensus. Each validator's first in a step is cached
// at once, so that peers do not wait while consensus syncs its disk or checks a block.
func (g *gossip) pass(when haste, votes ...*types.Vote) {
	g.passing.Lock()
	defer g.passing.Unlock()
	convoy, rest := g.cacheFirsts(when, votes)
	if len(convoy) > 0 {
		rest = slices.Insert(rest, 0, g.notebook.convoys.form(convoy))
	}
	for _, v := range rest {
		_, _ = g.consensus.AddVote(v, fromPeer) // It only queues the vote.
	}
}

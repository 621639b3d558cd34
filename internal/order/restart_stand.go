package order

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// A stand is a member's answer to a roll call.
//
// A node that has rebooted may be on an image from this very height, and have forgotten votes, even
// a precommit that helps to decide a block. But nobody leaves a round that no honest member with a current
// disk has reached, and that block's polka, and its commit, each need such a member too. So until the height is decided:
//
//   - The node signs nothing until two rounds after the furthest member's. It cannot have been there
//     before, so it uses no slot twice. It leaves the earlier rounds without voting, and the members follow.
//   - It votes in a round only once every member stands in it, and prevotes as if their locks were its own. They have
//     left the earlier rounds, so their locks show all that those can decide. So no later round decides another block.
//
// A liar can only keep it waiting, as it could by staying away.
type stand struct {
	position
	// firm means that the round is on the member's disk, and that its key has signed in no later one.
	firm bool
	lock lock
}

// A lock binds a member to a block, from a round's polka on. The zero lock is none.
type lock struct {
	round int32
	block [sha256.Size]byte
}

func lockOf(rs *cstypes.RoundState) (l lock) {
	if rs.LockedBlock != nil {
		l.round = rs.LockedRound
		copy(l.block[:], rs.LockedBlock.Hash())
	}
	return l
}

// A firm stand's frame holds its lock, and any other's is empty.
const lockBytes = 4 + sha256.Size

func (s stand) frame() frame {
	if !s.firm {
		return newFrame(kindStand, s.position, nil)
	}
	return newFrame(kindStand, s.position, append(binary.BigEndian.AppendUint32(nil, uint32(s.lock.round)), s.lock.block[:]...))
}

func standIn(f frame) stand {
	s := stand{position: f.at(), firm: len(f.body()) == lockBytes}
	if s.firm {
		s.lock = lock{int32(binary.BigEndian.Uint32(f.body())), [sha256.Size]byte(f.body()[4:])}
	}
	return s
}

// standFor answers a roll call. A node that may have been further says that it is nowhere.
// So does one that hears from another run of the caller's key, which may be voting.
func (c *Comet) standFor(caller *mesh.Link) stand {
	now := c.progress.get()
	if c.doubt(now.height) != nil || c.gossip.hearsTwinOf(caller) {
		return stand{}
	}
	saved := now.step >= cstypes.RoundStepPrevote // Consensus syncs its notes before it asks for a vote, but for a first round, which needs none.
	return stand{now.position, saved && !c.signer.hasSignedAfter(now.position), now.lock}
}

// hearsTwinOf asks of gossip alone, whose links do not outlast a machine that has lost power.
func (g *gossip) hearsTwinOf(link *mesh.Link) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.ContainsFunc(g.peers, func(p *peer) bool { return p.link.Key == link.Key && p.link.Run != link.Run })
}

// followRollCalls leaves this node's round once so many have left it that it can gather no majority.
// They cannot all be liars. It prevotes first, so that it owes no vote to anyone who stays behind.
func (c *txForwarder) followRollCalls(caller *mesh.Link, from position) {
	now := c.progress.get()
	r := c.chain.at(now.height)
	ahead := func(p position) bool { return p.height == now.height && p.round > now.round }
	if !ahead(from) || !r.holds(caller.Member, caller.Key[:]) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.askers[caller.Member] != from && caller.Member < len(c.routes) {
		c.routes[caller.Member].askAfresh(now.position) // It has left the stand that this node has of it, and will not vote there.
	}
	c.askers[caller.Member] = from
	gone := 0
	for _, p := range c.askers {
		if ahead(p) {
			gone++
		}
	}
	if gone > r.size()-r.supermajority() && now.step >= cstypes.RoundStepPrevote {
		leaveRound(c.consensus, now.position)
	}
}

// boundBy returns the block that the members' locks call for in a round, or zero if they leave the choice free.
// The newest polka ends all older locks on other blocks. It reports false while a lock is neither ended nor borne out.
func boundBy(stands []stand, votes *cstypes.HeightVoteSet, round int32) (block types.BlockID, ok bool) {
	var newest types.BlockID
	for ; round >= 0; round-- {
		if newest, ok = votes.Prevotes(round).TwoThirdsMajority(); ok {
			break
		}
	}
	for _, s := range stands {
		switch {
		case s.lock == lock{}:
		case slices.Equal(s.lock.block[:], newest.Hash):
			block = newest
		case s.lock.round >= round:
			return types.BlockID{}, false
		}
	}
	return block, true
}

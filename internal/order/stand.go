package order

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/types"
)

// A stand is a member's answer to a roll call.
//
// A node that has rebooted may be on an image from this very height, and have forgotten
// a precommit that helps to decide a block. But that block's polka, and its commit, each
// need some honest member with a current disk. So until the height is decided, the node
// votes in a round only once every member stands in that round, and:
//
//   - It precommits no block in the first of these rounds. It cannot have precommitted one in
//     a later round, which no such member had reached. So no round decides two blocks.
//   - It prevotes as if the members' locks were its own. They have left the earlier rounds, so
//     their locks show all that those can decide. So no later round decides another block.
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

// stand answers a roll call. A node that may have been further says that it is nowhere.
func (c *Comet) stand() stand {
	now := c.progress.get()
	if c.doubt(now.height) != nil {
		return stand{}
	}
	saved := now.step >= cstypes.RoundStepPrevote // Consensus syncs its notes before it asks for a vote.
	return stand{now.position, saved && !c.signer.hasSignedAfter(now.position), now.lock}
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

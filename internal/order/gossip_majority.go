package order

import (
	"slices"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// Consensus keeps one vote from each validator, unless it is told that a block has
// a majority. So validators that vote twice can keep some nodes from ever seeing a
// majority on which others have acted, and passing votes on one by one is not enough.
//
// A node therefore shows a majority whole, whenever that has not ended the height.

// showMajorities caches those of a round that this node has left, or is stuck in.
// The caller holds the gossip's mutex.
func (g *gossip) showMajorities(rs *cstypes.RoundState, round int32) {
	show := func(k kind, votes *types.VoteSet) {
		if shown := (majority{k, round}); !g.open.shown[shown] {
			g.open.shown[shown] = true
			g.cache(majorityFrame(k, votes))
		}
	}
	// Some may have locked on this block, and the rest must be freed from older locks.
	if block, _ := rs.Votes.Prevotes(round).TwoThirdsMajority(); !block.IsZero() && round < rs.Round {
		show(kindPolka, rs.Votes.Prevotes(round))
	}
	// Consensus waits for this block. Those who precommitted it have it, and serve it once they commit.
	if block, _ := rs.Votes.Precommits(round).TwoThirdsMajority(); !block.IsZero() && !rs.ProposalBlock.HashesTo(block.Hash) {
		show(kindCommit, rs.Votes.Precommits(round))
	}
}

// A majority is a round's polka or its commit.
type majority struct {
	kind  kind
	round int32
}

// majorityFrame packs the votes for the block that has over two thirds of them.
func majorityFrame(k kind, votes *types.VoteSet) frame {
	block, _ := votes.TwoThirdsMajority()
	packed := cmtproto.Commit{BlockID: block.ToProto(), Signatures: make([]cmtproto.CommitSig, votes.Size())}
	for _, v := range votes.List() {
		if v.BlockID.Equals(block) {
			packed.Signatures[v.ValidatorIndex] = cmtproto.CommitSig{
				BlockIdFlag: cmtproto.BlockIDFlagCommit, ValidatorAddress: v.ValidatorAddress, Timestamp: v.Timestamp, Signature: v.Signature,
			}
		}
	}
	return newFrame(k, position{votes.GetHeight(), votes.GetRound()}, encode(&packed))
}

func (g *gossip) admitMajority(p *peer, f frame) (news bool, err error) {
	fresh, err := g.note(p, f)
	if !fresh {
		return false, err
	}
	var packed cmtproto.Commit
	if err := packed.Unmarshal(f.body()); err != nil {
		return false, junk(err)
	}
	step := cmtproto.PrevoteType
	if f.kind() == kindCommit {
		step = cmtproto.PrecommitType
	}
	return g.addMajority(f.at(), step, &packed)
}

// addMajority gives consensus a majority that it lacks. Every signature is checked
// first: each block that consensus is told of lets every liar vote once more, and
// this node would be banned for passing all those votes on.
func (g *gossip) addMajority(at position, step cmtproto.SignedMsgType, packed *cmtproto.Commit) (news bool, err error) {
	rs := g.consensus.GetRoundState()
	held := rs.Votes.Prevotes(at.round)
	if step == cmtproto.PrecommitType {
		held = rs.Votes.Precommits(at.round)
	}
	if rs.Height != at.height || held.HasTwoThirdsMajority() {
		return false, nil
	}
	r := g.chain.at(at.height)
	votes, err := r.unpack(at, step, packed)
	if err != nil {
		return false, err
	}
	votes = slices.DeleteFunc(votes, func(v *types.Vote) bool { return g.chain.recoveries().void(v.Height, v.Timestamp) })
	if len(votes) < r.supermajority() {
		return false, nil // Its sender may have taken no part in the recovery.
	} else if slices.Contains(g.checked.check(g.chain, votes...), false) {
		return false, errForged
	}
	expectMajority(rs.Votes, votes[0])
	g.pass(atOnce, votes...)
	return true, nil
}

// unpack returns a majority's votes, if they are enough.
func (r *roster) unpack(at position, step cmtproto.SignedMsgType, packed *cmtproto.Commit) (votes []*types.Vote, err error) {
	block, err := types.BlockIDFromProto(&packed.BlockID)
	if err != nil || len(packed.Signatures) != r.size() {
		return nil, errMalformed
	}
	for i, s := range packed.Signatures {
		if s.BlockIdFlag == cmtproto.BlockIDFlagCommit {
			votes = append(votes, &types.Vote{
				Type: step, Height: at.height, Round: at.round, BlockID: *block,
				Timestamp: s.Timestamp, ValidatorAddress: r.set.Validators[i].Address, ValidatorIndex: int32(i), Signature: s.Signature,
			})
		}
	}
	if len(votes) < r.supermajority() || slices.ContainsFunc(votes, func(v *types.Vote) bool { return !wellFormed(v) }) {
		return nil, errMalformed
	}
	return votes, nil
}

// expectMajority has consensus keep every vote that is like this one, even from a validator that has cast another.
func expectMajority(votes *cstypes.HeightVoteSet, like *types.Vote) {
	_ = votes.SetPeerMaj23(like.Round, like.Type, p2p.ID(like.BlockID.Key()), like.BlockID) // It refuses only a second block under one name.
}

// finishHandover gives consensus the commit in a handover of the open height.
// Whoever made that may have kept its own precommit from the gossip, and a height
// that is known to be decided is never revived.
func (g *gossip) finishHandover() {
	height := g.progress.get().height
	r := g.chain.after(height)
	if r.first != height+epochDelay {
		return
	}
	data, _ := g.disk.handover(r.epoch) // A failure has blown the fuse.
	if h, err := decodeHandover(data); err == nil {
		commit := h.header.Commit
		_, _ = g.addMajority(position{height, commit.Round}, cmtproto.PrecommitType, commit.ToProto()) // The chain has checked it.
	}
}

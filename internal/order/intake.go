package order

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// This file hands consensus the messages that are new and timely. Each has been
// limited in size, and is decoded and checked before any lock is taken for it,
// so that a peer's junk holds up that peer's link alone.

// fromPeer tells consensus that a message is not its own.
const fromPeer p2p.ID = "peer"

const maxParts = maxEncodedBlockBytes / types.BlockPartSizeBytes

// Consensus checks every vote, but does not say who brought a forged one. So one
// in this many is checked here too, which soon finds a forger and costs little.
const spotCheckEvery = 16

var (
	errFlooding = junk(errors.New("more messages than the rounds so far can hold"))
	errForged   = junk(errors.New("a forged vote or proposal"))
)

// note records that p holds f, and reports whether f is new and timely. Most
// frames are repeats, which cost a hash and no more.
func (g *gossip) note(p *peer, f frame) (fresh bool, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if f.at().height != g.at.height || !usable(f, g.at.round) {
		return false, nil
	}
	it, known := g.find(f)
	if !slices.Contains(it.holders, p) {
		it.holders = append(it.holders, p)
	}
	if known {
		return false, nil
	}
	perRound := 3*g.chain.at(g.at.height).size() + int(maxParts) + 2
	g.open.fresh[p.link.Key]++
	if g.open.fresh[p.link.Key] > perRound*int(g.at.round+2) {
		g.forget(f)
		return false, errFlooding
	}
	return true, nil
}

func (g *gossip) admitVote(p *peer, f frame) (news bool, err error) {
	fresh, err := g.note(p, f)
	if !fresh {
		return false, err
	}
	var message cmtproto.Vote
	if err := message.Unmarshal(f.body()); err != nil {
		return false, junk(err)
	}
	return true, g.addVote(&message, f.at())
}

// addVote passes a vote to consensus, which reports back to onVote if it is good.
func (g *gossip) addVote(message *cmtproto.Vote, at position) error {
	vote, err := types.VoteFromProto(message)
	if err == nil {
		err = vote.ValidateBasic()
	}
	if err != nil {
		return junk(err)
	}
	if (position{vote.Height, vote.Round}) != at || len(vote.Extension)+len(vote.ExtensionSignature) > 0 {
		return errMalformed
	}
	if g.chain.recoveries.void(vote.Height, vote.Timestamp) {
		return nil // Its sender may have taken no part in the recovery.
	}
	if rand.N(spotCheckEvery) == 0 && !g.chain.at(at.height).cast(vote) {
		return errForged
	}
	_, err = g.consensus.AddVote(vote, fromPeer)
	return err
}

// decodeProposal checks a proposal for a height whose members are certain.
func (g *gossip) decodeProposal(f frame) (*types.Proposal, error) {
	var message cmtproto.Proposal
	if err := message.Unmarshal(f.body()); err != nil {
		return nil, junk(err)
	}
	proposal, err := types.ProposalFromProto(&message)
	if err != nil {
		return nil, junk(err)
	}
	at, r := f.at(), g.chain.at(f.at().height)
	if (position{proposal.Height, proposal.Round}) != at || proposal.BlockID.PartSetHeader.Total > maxParts {
		return nil, errMalformed
	}
	signed := signedProposal(r.chainID, proposal)
	if !r.keys[r.proposer(at.turn())].VerifySignature(signed.Bytes, signed.Signature) {
		return nil, errForged
	}
	return proposal, nil
}

func signedProposal(chainID string, p *types.Proposal) SignedMessage {
	return SignedMessage{types.ProposalSignBytes(chainID, p.ToProto()), p.Signature}
}

func (g *gossip) admitProposal(p *peer, f frame) (news bool, err error) {
	at := f.at()
	if at.height > g.progress.get().height {
		return false, nil // Its proposer may be of an epoch that this node has yet to learn.
	}
	proposal, err := g.decodeProposal(f)
	if err != nil {
		return false, err
	}

	g.intake.Lock()
	defer g.intake.Unlock()
	fresh, err := g.note(p, f)
	if !fresh {
		return false, err
	}
	switch first := g.keepProposal(p, proposal); first {
	case nil:
		return false, nil
	case proposal:
		time.AfterFunc(g.progress.get().proposeLimit/2, func() { g.pullFromAll(at) })
		return true, g.consensus.SetProposal(new(*proposal), fromPeer) // a copy, since consensus writes to it
	default:
		r, done := g.chain.at(at.height), g.chain.recoveries
		if !done.void(at.height, first.Timestamp) && !done.void(at.height, proposal.Timestamp) {
			g.conduct.signedTwice(r, r.proposer(at.turn()), signedProposal(r.chainID, first), signedProposal(r.chainID, proposal))
		}
		return false, nil
	}
}

// keepProposal returns the first proposal of its round, or nil if that is over.
func (g *gossip) keepProposal(p *peer, proposal *types.Proposal) *types.Proposal {
	g.mu.Lock()
	defer g.mu.Unlock()
	at := position{proposal.Height, proposal.Round}
	if g.at != at {
		return nil
	}
	if g.open.blocks[at.round] == nil {
		g.open.blocks[at.round] = &proposed{proposal, types.NewPartSetFromHeader(proposal.BlockID.PartSetHeader)}
		// Encoded afresh, so that a relay cannot pad what we pass on.
		g.shelve(newFrame(kindProposal, at, encode(proposal.ToProto())))
		p.request(kindPull, at)
	}
	return g.open.blocks[at.round].proposal
}

// pullFromAll asks every peer for a block that is still incomplete.
func (g *gossip) pullFromAll(at position) {
	g.intake.Lock()
	defer g.intake.Unlock()
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.at == at && !g.open.blocks[at.round].parts.IsComplete() {
		for _, p := range g.peers {
			p.request(kindPull, at)
		}
	}
}

// decodePart also returns the frame to pass on, without any padding.
func decodePart(f frame) (*types.Part, frame, error) {
	var message cmtproto.Part
	if err := message.Unmarshal(f.body()); err != nil {
		return nil, nil, junk(err)
	}
	part, err := types.PartFromProto(&message)
	if err != nil {
		return nil, nil, junk(err)
	}
	if len(part.Bytes) == 0 { // Cutting the block afresh would not give such a part, so nobody could prove it later.
		return nil, nil, errMalformed
	}
	if len(f.body()) != message.Size() {
		f = newFrame(kindPart, f.at(), encode(&message))
	}
	return part, f, nil
}

// admitPart passes a part on without waiting for the rest of its block.
func (g *gossip) admitPart(p *peer, f frame) (news bool, err error) {
	part, trimmed, err := decodePart(f)
	if err != nil {
		return false, err
	}

	g.intake.Lock()
	defer g.intake.Unlock()
	fresh, err := g.note(p, f)
	if !fresh {
		return false, err
	}
	at := f.at()
	g.mu.Lock()
	block := g.open.blocks[at.round]
	if block == nil {
		g.forget(f) // Or a peer could spoil a part by sending it too early.
	}
	g.mu.Unlock()
	if block == nil {
		return false, nil
	}
	// A proposer that made two blocks causes bad proofs, so they blame no peer.
	added, _ := block.parts.AddPart(part)
	if !added {
		return false, nil
	}
	if block.parts.IsComplete() && !cheapToDecode(appendParts(nil, block.parts)) {
		return false, nil // The round fails as if its proposer were dead.
	}
	g.mu.Lock()
	g.shelve(trimmed)
	g.mu.Unlock()
	return true, g.consensus.AddProposalBlockPart(at.height, at.round, part, fromPeer)
}

// polkaFrame packs the prevotes that made a block valid.
//
// Consensus keeps one vote from each validator, unless it is told that a block
// has a majority. Without this, validators that vote twice could keep some
// nodes from ever seeing the polka on which others are locked.
func polkaFrame(prevotes *types.VoteSet) frame {
	block, _ := prevotes.TwoThirdsMajority()
	polka := cmtproto.Commit{BlockID: block.ToProto(), Signatures: make([]cmtproto.CommitSig, prevotes.Size())}
	for _, v := range prevotes.List() {
		if v.BlockID.Equals(block) {
			polka.Signatures[v.ValidatorIndex] = cmtproto.CommitSig{
				ValidatorAddress: v.ValidatorAddress, Timestamp: v.Timestamp, Signature: v.Signature,
			}
		}
	}
	return newFrame(kindPolka, position{prevotes.GetHeight(), prevotes.GetRound()}, encode(&polka))
}

func (g *gossip) admitPolka(p *peer, f frame) (news bool, err error) {
	fresh, err := g.note(p, f)
	if !fresh {
		return false, err
	}
	var polka cmtproto.Commit
	if err := polka.Unmarshal(f.body()); err != nil {
		return false, junk(err)
	}
	block, err := types.BlockIDFromProto(&polka.BlockID)
	if err != nil || len(polka.Signatures) != g.chain.at(f.at().height).size() {
		return false, errMalformed
	}
	at, rs := f.at(), g.consensus.GetRoundState()
	if rs.Height != at.height || rs.Votes.Prevotes(at.round).HasTwoThirdsMajority() {
		return false, nil
	}
	g.mu.Lock()
	g.open.fresh[p.link.Key] += len(polka.Signatures)
	g.mu.Unlock()
	if err := rs.Votes.SetPeerMaj23(at.round, cmtproto.PrevoteType, p2p.ID(p.link.Key[:]), *block); err != nil {
		return false, junk(err) // It has claimed two polkas for one round.
	}
	for i, s := range polka.Signatures {
		if len(s.Signature) == 0 {
			continue
		}
		err := g.addVote(&cmtproto.Vote{
			Type: cmtproto.PrevoteType, Height: at.height, Round: at.round, BlockID: polka.BlockID,
			Timestamp: s.Timestamp, ValidatorAddress: s.ValidatorAddress, ValidatorIndex: int32(i), Signature: s.Signature,
		}, at)
		if err != nil {
			return false, err
		}
	}
	return true, nil
}
